# A repeated `restore` reloads only a shard that was recovered empty

**Found by** an independent tester, by reading. The simulator confirmed it: the command reloaded that shard, kept the later events of the others, and reported success.

**Cause.** To resume an interrupted run, `restore` skips the shards that have been restored from the same backup. It took an empty shard for one that the run had not reached.

**Fix.** A run lets no shard serve before all have begun to load. So a shard in an earlier phase beside a restored one has lost its data, and the command refuses the cluster.

**Test.** `RepeatedRestoreTest`.
