# A limit behind the use of an unowned context refused a valid event

**Found by** an independent tester's history checker. An event allocated an array whose size came from a context that it did not own, and caught `OwnershipException`. It was refused for the array's size. As a follow-up, it became a dead letter.

**Cause.** Ownership is validated when a run ends, and an aborted run skipped that. The read should have thrown before the allocation.

**Fix.** A run that reaches a limit with unvalidated uses is repeated in strict mode, which validates at each first use.

**Cost.** Such a run takes up to twice as long to be refused. One that is still running at its deadline has no time for the repetition, and is refused for that deadline.

**Test.** `CaughtExceptionTest.limitBehindTheUseOfAnUnownedContextIsNotReached`.
