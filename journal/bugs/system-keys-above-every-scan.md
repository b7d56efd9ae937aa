# Snapshots dropped the deletion times, and a restore hung its nodes

**Found by** an independent tester, twice. A restore into a cluster that had ever deleted a context left two of three nodes in an endless loop. And after 6,000 deletions and a snapshot or a backup,
a deleted context's timer charged its successor.

**Cause.** An earlier fix encoded the keys of the deletion times as counters, which start with 0xFF. That is the upper bound of every scan. A small table is copied as one row, so the tests had passed.
A search of all system keys found a second case: the commit history of coordinators 255, 383 and so on, whose number starts with that byte.

**Fix.** Both keys get a prefix. Raising the bound was rejected, because the cache keeps its own records above it. A new leader, and a restore before it clears a shard, move the old keys through the log.
Times that a snapshot or backup has already dropped stay lost. An assertion in `ShardLog.writeUnit` now checks every key in the tests.

**Cost.** Data directories and backups have format 3.

**Tests.** `ReplicatedStoreTest.snapshotsAndScansIncludeEveryDeletionTime` and `SystemKeyMigrationTest`.

**Without the fix.** `SystemKeyMigrationTest` fails without any one of the migration after an election, the one before a restore, the prefix of deletion keys and the prefix of ring ids.
