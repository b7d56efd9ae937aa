# A recursive deletion of 10,000 remote members missed its deadline

**Found by** an independent tester. Each retry was refused after about 130 runs.

**Cause.** After the first miss of a batch, counting the steps of a member's cached range threw before its uncached range was requested. So a run fetched one member.

**Fix.** After a miss, the last page of a range is not counted, and a context's ranges form a batch of their own.

**Cost.** A run that has missed may scan one uncounted page of each range.

**Test.** `StaleCacheTest.recursiveDeletionFetchesItsMembersTogether`: under 15 runs for 1,000 members, against over 500.
