# No backup of a recovered cluster could be restored

**Found by** an independent tester. After one `recover --accept-data-loss`, every `backup` succeeded, and `restore` called each file corrupt: `unknown Phase 255`.

**Cause.** Two fixes met. One stores a recovery's marker beside the restore's, in the same system context. The other refuses a backup that was taken during a restore, and decoded every unit
of that context as a restore's marker. No test took a backup after a recovery, and `backup` never read what it wrote.

**Fix.** The check compares the key, so the files that were already written are restored. The other readers of that context use a key or skip it whole.
`backup` now runs the restore's verification before it names a file, so a disagreement between the two shows at once.

**Cost.** `backup` reads its file once.

**Test.** `RecoveredClusterBackupTest` recovers, backs up and restores a cluster twice over, with transfers in between. `BackupCommandTest` flips a bit of the file before it is named, and fails without the verification.
