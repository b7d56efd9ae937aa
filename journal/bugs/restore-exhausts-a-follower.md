# A restore exhausted the heap of a follower

**Found by** an independent tester, with heaps of 160, 400 and 400 MiB. The small node exited, and `restore` reported success.

**Cause.** A restore read only the leader's own storage level. The followers' reports went to the component that serves events, which a fenced term lacks.

**Fix.** A loop keeps the reported level for each shard, whether or not it leads, and a restore reads that.
At first only leaders recorded it, and one of three tests still failed: the fence changes the leader, and the first report went to the previous one. So a full node reports to every replica. A new leader therefore also knows the level at once.

**Cost.** A full node sends four reports a second to each replica of its shards, and not only to the leaders.

**Test.** `OversizedRestoreTest.restoreStopsAtTheLimitOfTheSmallestNode`.
