# `restore` and `recover` each demand the other

**Found by** reading the code, and reproduced in the simulator. After a restore, one shard was recovered from a partly loaded replica and another empty.
`recover` said to repeat `restore`, which [refused the cluster](repeated-restore-reloads-one-shard.md). Neither shard could ever serve.

**Cause.** Two fixes, each written for one such shard.

**Fix.** `restore` reloads the partly loaded shards, leaves the emptied ones alone, and then fails with a message that names both kinds.

**Cost.** None.

**Test.** `RepeatedRestoreTest.partlyLoadedShardIsReloadedBesideOneThatWasRecoveredEmpty`.
