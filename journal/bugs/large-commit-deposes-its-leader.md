# One large event deposed its leader

**Found by** a review. An event that wrote nearly 500,000 entries caused elections without a fault.

**Cause.** A commit applied all its writes in one task. On three real nodes, 490,000 entries blocked the leader's loop for 310 to 510 ms, against an election timeout of 300 to 400 ms.
Undoing them took as long, and the next leader repeated the event. Each follower's loop was blocked for 150 to 260 ms.

**Fix.** The decision reserves its log entry, and `SlicedCommit` fills it over several tasks while the event keeps its access. Later entries and confirmations wait, so the log's order and format are unchanged.
Other events see the units as they see prepared ones. A follower applies an entry in slices, and a snapshot is exact only from a partly applied entry on.

| what does not wait for that access | treatment |
| --- | --- |
| additions to escrow counters, and system contexts other than the outbox | written at the decision. Deferring the additions made the replicas differ |
| reads of final fields | a context's header and fields are in one slice |
| the scheduler of follow-ups, and a deployment's purge | wait for the last slice |
| a backup's cut | declined while the end of a staged plan may be waiting behind the entry |
| the commands of `recover` and `restore` | finish the slices at once |

Elections in single runs of five events of 400,000 to 490,000 entries, on three nodes that shared four cores:

| other load | before | after |
| --- | --- | --- |
| none | 6 | 0 |
| eight spinning threads | 37 | 0 |

**Cost.** No other write of the shard commits during the slices, as before.

**Many contexts.** Creating 50,000 still caused elections. Samples of the loop showed two long tasks: the decision (118 ms of CPU time, half of it for the `WriteSummary`) and the plan's submission (85 ms).
The summary's counts are now computed earlier, in one task for each shard, the submission takes two tasks, and an access profile receives the claims in slices.
Eight such events beside six spinning threads, in alternating runs on a shared machine, had 19 elections before and none after. Their longest iteration fell from 117 to 72 ms of CPU time.
The decision still makes single passes over the contexts, so a slower machine or a larger event can reach the timeout.

**A deposed leader** undid its writes in one task, which blocked the other leaders of its loop. `Rollback` now undoes the system contexts at once, and the application's contexts and the outbox in slices.
No entry is applied meanwhile, and a snapshot reads the committed values from the undos. An emptied context stays in the store until the end, or a snapshot could pass it before a later slice restores it.
A replica that leads again finishes the rollback at once.

**Rejected.** Sharing the open entry with later events, whose writes could exceed an entry's size. Logging the plan as a prepare, which would write everything twice.

**Tests.** `SlicedCommitTest`, `LargeCreationTest` (which covers only the access profile), `ReplicatedStoreTest.largeRollback*` and `ReplicatedStoreTest.deferredWritesPrecedeLaterEntriesInSnapshotsAndRollbacks`. `ScenarioTest` also passed once with slices of one claim.
