# `deploy --drop` of a unit with many contexts never finishes

**Found by** an independent tester, who dropped an `ArrayList` of 220,000 contexts, or 32 of 3,000 each on a heap of 160 MiB. Every attempt exceeded a limit of the event. The members stayed owned, and the rollback was refused.

**Cause.** A purge event was bounded by units and bytes, but not by the members that it released.

**Fix.** It takes no further unit after 4,096 members. In a unit with more, it first turns that many at a time into `Ref`s, which own nothing.

**A second form.** A dropped component of a record was still removed from a whole unit in one event, which exceeded the limit of 500,000 accesses with 220,000 members.
The first fix had split that too. A tester noted, by reading, that re-encoding can merge map entries, whose values would then have become `Ref`s in a field that is still read.
The purge now decodes each partly released unit before it writes it, and uses one event only if that fails.

**Cost.** Such a unit is written once for each 4,096 members, and decoded twice if a component is dropped.

**Test.** `DroppedMembersTest`, which counts events, since the simulator's runs share the heap of the test.

**The merge was not reproduced.** Decoding refuses a stored map whose keys have become equal, so the purge leaves its unit as it is. That held for a changed `equals` and for a dropped component of the keys.
`MergedEntriesPurgeTest` fails without that refusal. A record constructor that [omits contexts](purge-misses-added-references.md) does reach the check of a partly released unit:
`CompletedRecordPurgeTest.listStaysReadableIfTheConstructorOmitsMoreContextsThanOneEventReleases` fails without it.
