# A deployment turned a shared object into copies

**Found by** an independent tester: after a deployment added the first `==` for a record, `field == list.get(0)` was false for objects that were already stored.
A developer reproduced a lead of the same kind: a class whose instance was in two fields could get a field that is not final, without confirmation.

**Cause.** An object in several locations [has an id](../value-identity.md) only while its class is immutable and the code can compare it by identity. No deployment compared those properties.

**Fix.** Format 3 of the descriptor has each stored class's `Sharing`, and `SharingCheck` requires confirmation. An earlier format takes it from the running version.
The objects cannot be joined again: copies without an id look like equal objects, and an event that modifies one location does not know the others.

**Cost.** The check reads declarations, so it also refuses where nothing is shared. That includes adding the last mutable field of a class again, which `DroppedStateTest` now confirms.

**Test.** `ChangedSharingTest`, and `SchemaDescriptorTest.formatTwoTakesTheSharingOfTheRunningVersion`.
