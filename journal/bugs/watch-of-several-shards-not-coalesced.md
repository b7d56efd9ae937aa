# A watch of several shards got 41 to 82 results a second

**Found by** an independent tester.

**Cause.** Only each shard's session waited 100 ms between changes.

**Fix.** After a changed result, the watch itself starts no read within 100 ms of the last.

**Tests.** `WatchOutageTest.changesOfSeveralShardsAreCoalesced`.
