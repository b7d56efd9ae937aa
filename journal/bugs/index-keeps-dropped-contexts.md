# An index keeps the contexts of a class that became abstract

**Found by** three independent testers. After `deploy --drop`, a look-up returned the deleted context, and later an unrelated one with its id. Its unique value stayed taken.

**Cause.** The abstract class still counted as covered, so the index kept its epoch, and the purge deletes contexts without their entries.

**Fix.** An entry names its context's class, so look-ups and unique checks skip those of a class that is absent or abstract. That holds from the switch on, and for entries that an earlier release left.
The switch marks the index as unverified, and `deploy` then erases the entries. If the class returns before that, the index gets a new epoch.

**Rejected.** Removing the entries in the purge. It has no model of the dropped class's fields, it leaves the time between the switch and the purge open, and an event can delete such an instance first.

**Cost.** A deployment that drops a subclass reads each entry and each context of the hierarchy once more.

**Tests.** `IndexDeploymentTest.droppedSubclassLeavesNoEntryAndTheIndexServesThroughout`, `classThatReturnsAfterAnInterruptedDeploymentHasNoEntryFromBefore` and `indexOfAnEarlierReleaseServesAndIsRepairedInPlace`.
