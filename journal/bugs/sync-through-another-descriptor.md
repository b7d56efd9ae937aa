# A file is synced through another descriptor than the one that wrote it

**Found by** a review of the source. The lost error was not reproduced, since that takes a failing device and an eviction at the right moment.

**Cause.** Each write to a snapshot, a map file or a new segment opened and closed the file, and the sync opened it again. Linux keeps a write-back error with the file's inode, which it may
evict while no descriptor is open. The sync would then succeed, and the node would release the log that the snapshot replaces. A file that was deleted between two writes
was also created again, with a hole, and synced without an error.

**Fix.** A file stays open from its first write until its sync or deletion (`UnsyncedFiles`). `change-address` also syncs each copy of a snapshot through the descriptor that wrote it.

**Cost.** One descriptor for each file that is being written.

**Test.** `FileDiskTest.keepsAWrittenFileOpenUntilItIsSyncedOrDeleted` and `syncFailsIfUnsyncedBytesWereDeleted`.
