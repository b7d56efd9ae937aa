# `deploy --drop` of a unit with many contexts never finishes

**Found by** an independent tester, who dropped an `ArrayList` of 220,000 contexts, or 32 of 3,000 each on a heap of 160 MiB. Every attempt exceeded a limit of the event. The members stayed owned, and the rollback was refused.

**Cause.** A purge event was bounded by units and bytes, but not by the members that it released.

**Fix.** It takes no further unit after 4,096 members. In a unit with more, it first turns that many at a time into `Ref`s, which own nothing.

**Limit.** A dropped component of a record is still removed from a whole unit in one event. The first fix split that too. A tester noted, by reading, that re-encoding can merge map entries,
whose values would then have become `Ref`s in a field that is still read.
With 220,000 members, that event exceeds the limit of 500,000 accesses. `DroppedMembersTest` shows that as an expected failure.

**Cost.** Such a unit is written once for each 4,096 members.

**Test.** `DroppedMembersTest`, which counts events, since the simulator's runs share the heap of the test.
