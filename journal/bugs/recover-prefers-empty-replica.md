# `recover` empties a shard whose survivor pauses

**Found by** an independent tester. Two of three nodes ran with empty disks, and the plan named the intact third. That node paused for 6 s while the operator repeated the command
with `--accept-data-loss`. The shard continued from an empty replica, and the only copy was discarded.

**Cause.** The second command planned again, and took a node that missed one query for lost. Nothing bound the confirmation to the plan that was shown.

**Fix.** The plan prints `--survivor HOST:PORT`, and the command fails unless that replica answers and is a most recent one. Without the option, it refuses to discard a replica that does not answer.

**Failed attempts.** Two tried to keep the released command working without the option.
- Refusing only an empty survivor kept a lagging one: on real processes, a pause of about 17 s lost 100 of 100 rows.
- Polling the silent hosts for 30 s only needed a longer pause. No timeout tells a paused host from a lost one, and a refused connection can be a node that restarts.

**Cost.** A script that recovers a shard while one of its hosts is down must pass the option. `ElasticityIT` and `DiskRecoveryIT` now do.

**Tests.** `ElasticityIT.recoversShardsThatHaveLostTheirMajority`, and in `RecoveryPlanTest`, `requestedSurvivorMustAnswerAndBeMostRecent` and `unconfirmedPlanDiscardsNoUnreachableReplica`.

**Without the fix.** One of those two tests of `RecoveryPlanTest` fails if the plan ignores `--survivor`, and the other if `requireNoLostNodes` accepts a silent host.
