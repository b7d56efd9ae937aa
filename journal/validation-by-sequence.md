# Not validating what a run has just read

A read of one shard now [has no plan at all](local-reads.md).

## The problem
A run on the event loop reads its own shard's store in place. The coordinator then compared every guard with that same store, in the same task.
That was about 3% of a leader's CPU for a write, and 9% of the 10 µs of a read that stays on its shard.

## Options
| option | verdict |
| --- | --- |
| Skip the own shard if it was not written since the run | [Tried before](plan-as-bytes.md#what-failed). A move assumes its destination's header without reading it, and 17 seeds found that |
| A separate path for local reads, with no plan and no attempt | Not built. A local read is the run (47%), admission and the reply (about 30%), and the plan (15%, mostly this validation) |
| Each context's claims carry the write sequence at which they are known to hold | Chosen |

## The rule
`ContextUnits` marks its claims only if they are on the coordinator's shard, the run was on the loop, and it read the context's page. Assumed headers, new contexts,
workers and snapshots get no mark, so a new kind of run is validated by default. The mark is neither sent nor logged, and any write to the store's rows ends it.
Guards stay [by value](validation-by-value.md). Locks, recalls and times are checked as before. The claims on the application's version and on standing copies are marked too.

With assertions enabled, as in every test and in the simulator, marked claims are validated anyway. `InPlaceReadTest` has the cases.

## The gain
3.0% of the leaders' CPU on `opening`, in one run of the comparison in [claim summaries](claim-summaries.md). Reads were profiled before the change, and not measured after it.
