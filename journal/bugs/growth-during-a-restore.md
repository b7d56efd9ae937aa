# Adding nodes made a refused restore impossible

**Found by** an independent tester, who followed the advice to restore to more nodes. The controller added shards to the fenced cluster. Every repetition then needed fewer shards, and no replica moved, since the added shards never opened.

**Cause.** The controller did not know of the fence.

**Fix.** A node's report says whether it has a fenced replica, in a last field that the previous version ignores. The controller adds no shard meanwhile, but still moves replicas.

**Test.** `OversizedRestoreTest.nodesThatJoinAfterARefusedRestoreAddNoShardsUntilItEnds`.
