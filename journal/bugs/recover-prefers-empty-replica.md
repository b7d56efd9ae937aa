# `recover` empties a shard whose survivor pauses

**Found by** an independent tester. Two of three nodes ran with empty disks, and the plan named the intact third. That node paused for 6 s while the operator repeated the command
with `--accept-data-loss`. The shard continued from an empty replica, and the only copy was discarded.

**Cause.** The second command planned again, and took a node that missed one query for lost. Nothing bound the confirmation to the plan that was shown.

**Fix.** The plan prints `--survivor HOST:PORT`, with which the command fails if it would keep another replica. An empty replica is never kept without that option while a host does not answer.

**Limit.** The option is otherwise not required, so that the released command keeps working. Without it, a lagging replica can still be kept while a better one pauses.

**Cost.** A script that recovers a shard empty while a host is down needs the option.

**Tests.** `RecoveryPlanTest.planWithAnotherSurvivorIsRefused` and `emptySurvivorMustBeNamedWhileAHostIsSilent`.
