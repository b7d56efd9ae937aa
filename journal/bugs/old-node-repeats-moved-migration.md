# A node of the previous build repeated a moved migration

**Found by** an independent tester. With one old node of three, a migration whose method a deployment had overridden converted 57 of 200 balances twice, and exited with 0.

**Cause.** The node finds the progress under [the method's former ids](moved-method-repeats-migration.md), and an old node does not.

**Fix.** Before the finalization, `migrate` refuses to start unless every member answers with the new build. The command cannot send the stored id instead: it does not know the supertypes that deployments have removed, and an old node would call the method of that id.

**Cost.** No migration runs between the first and the last restart of an upgrade. The check is made once, so a rollback during a running migration escaped it: the old node reported no progress, and the command started that shard again. The command therefore stops when a shard reports less progress than before.

**Test.** `ResumedMigrationTest.migrationIsRefusedWhileAMemberMayHaveThePreviousBuild` and `migrationStopsIfAShardLosesItsProgress`.
