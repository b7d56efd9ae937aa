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

**Remaining.** Several passes over a plan's contexts are still one task. Creating 50,000 contexts blocked the loop for 114 ms, and for 336 ms beside the spinning threads, which caused two elections.
`LargeCreationTest` shows one such pass, the request for access, as an expected failure.
A leader that is deposed for another reason still undoes its writes in one task.

**Rejected.** Sharing the open entry with later events, whose writes could exceed an entry's size. Logging the plan as a prepare, which would write everything twice.

**Tests.** `SlicedCommitTest` and `ReplicatedStoreTest.deferredWritesPrecedeLaterEntriesInSnapshotsAndRollbacks`. `ScenarioTest` also passed once with slices of one claim.
