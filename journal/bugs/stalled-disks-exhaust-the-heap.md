# A disk stall of 4 s ended two of three nodes

**Found by** an independent tester: 24 shards, 75% full, 8,000 overwrites of 7 KB a second.

**Cause.** Events below 32 KiB reserved no memory, because "the windows bound them". A decided event leaves the window, so each shard ran up to 1,792 that could not commit.
The same mistake bounded the writes that other shards prepare, and a follower's unapplied entries during a restore, for each shard.

**Fix.** Every event reserves its plan and result, and small ones have a share of their own. From 3/4 of it requests wait in the queue, and from half of it no more events may wait for a silent shard, which leaves room for the others. The other bounds are sums over a loop. See [the table of all bounds](../memory-bounds.md).

**Cost.** Four additions to a counter of the loop for each event.

**Tests.** `ManyShardsMemoryTest.stalledDisksBoundTheWritesThatCannotCommit`, `SnapshotTest.replicasThatRestoreSnapshotsShareOneLimitOfUnappliedEntries`, `MixedLoadIT`.
