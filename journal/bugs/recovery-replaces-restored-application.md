# A forced recovery replaces the restored application

**Found by** an independent tester: shard 0 was recovered from a replica that had missed a `restore`. The healthy shard 1 then ran the nodes' `--app` jar, and answered its `double` 12.5 as 4623226492472524800.

**Cause.** `VersionRepair` compared version numbers, which are unrelated across a restore.

**Fix.** A recovered shard without the other shards' `RESTORED` marker is no source of the version. It gets the marker afterwards, so its version counts in the next recovery.
That also lifts the fence of a replica that had only the restore's first step. A replica with part of the backup is reconciled only after `restore` was repeated, which would otherwise overwrite the reconciled version.

**Cost.** None in service.

**Rejected.** Preferring the shards that lost nothing: such a shard can be behind, and all shards can be recovered together.

**Test.** `RecoveryAfterRestoreTest`.
