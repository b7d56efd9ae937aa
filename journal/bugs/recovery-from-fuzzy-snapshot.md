# `recover` keeps half of an event

**Found by** an independent tester. A node had just installed a snapshot when the other two were lost. After `recover`, two balances that always sum to 0 were -40 and 214.

**Cause.** A snapshot is fuzzy, and exact only with the entries that committed while it was taken. Nothing recorded how far those reach.

**Fix.** A checkpoint records that position, for a received snapshot and for a local one. A replica whose log ends before it reports an empty log,
so `recover` prefers any replica with data, and it refuses to be forced.

**Cost.** If it is the only replica, the shard needs a backup or restarts empty. Keeping the previous checkpoint until the new one is exact would save an older state, and was not built.
A snapshot of format 1 has no such position, and counts as exact until it is replaced.

**Test.** `SnapshotTest.replicaWithoutTheEntriesThatRepairItsSnapshotCannotBeForced`.
