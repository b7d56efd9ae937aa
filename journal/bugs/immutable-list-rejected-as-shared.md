# An immutable list was rejected as shared

**Found by** an independent tester and an independent review. It came from `nCopies` or `reversed()`, or was a `List.of` that an earlier event had stored, which also accepted `add`.

**Cause.** Immutable classes were recognized by name, and every list was decoded as an `ArrayList`.

**Fix.** [Collections keep their shape](../collection-shapes.md). The cases already passed.

**Test.** `CollectionBehaviorTest.immutableListInARecordStaysImmutableAndCanBeShared`.
