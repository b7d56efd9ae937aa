# `recover` empties a shard whose survivor pauses

**Found by** an independent tester. Two of three nodes ran with empty disks, and the plan named the intact third. That node paused for 6 s while the operator repeated the command
with `--accept-data-loss`. The shard continued from an empty replica, and the only copy was discarded.

**Cause.** The second command planned again, and took a node that missed one query for lost. Nothing bound the confirmation to the plan that was shown.

**Fix.** The plan prints `--survivor HOST:PORT`, with which the command fails if it would keep another replica. An empty replica is never kept without that option while a host does not answer.

**A second form.** The option is otherwise not required, so that the released command keeps working. Without it, a lagging replica was kept while a better one paused:
on real processes, a pause of about 17 s lost 100 of 100 rows. The command now polls the silent hosts for 30 s, and fails if the shard regains its majority or the most recent replica stops answering. The same script then lost none.

**Limit.** Without the option, a host that is silent for all of those 30 s counts as lost. No timeout can tell it from one that is.

**Cost.** A script that recovers a shard empty while a host is down needs the option. Any other script without it takes 30 s longer for each shard with a silent host.

**Tests.** `RecoveryPlanTest.planWithAnotherSurvivorIsRefused`, `emptySurvivorMustBeNamedWhileAHostIsSilent`, `pausedHostWithALongerLogBecomesTheSurvivor` and `survivorThatPausesDuringTheWaitIsNotReplaced`.
