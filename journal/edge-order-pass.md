# One pass orders the ownership edges of earlier formats

Supersedes "Not repaired" in [a cycle after a raise during an assignment](bugs/cycle-after-raise-during-assignment.md).

## Problem
Builds from f14becd5 until f13789cb could store an edge whose member's level did not exceed its owner's. The reverse edge then looked ordered, got no check, and closed a cycle.
The fix left such edges in stored data. `MisorderedEdgeTest` lowers one by hand, and the current build then commits the cycle.

## Rule
A shard whose data predates format 5 is visited once. For each context of a class that can reach itself, an event reads its owners' headers, and runs `LevelAdjustment` on each misordered edge.
That orders the edge or finds a cycle. A cycle is the application's data, so it is reported and not removed: `status --check` fails until an event removes one of its edges.

One pass suffices beside running events, because a raise keeps every ordered edge ordered. Of several misordered edges on one cycle, all but the last are ordered, and the last finds the cycle.

| option | verdict |
| --- | --- |
| Walk the graph at each adoption | Every new edge would pay for good, for a fault of twelve hours of builds |
| Check before the node serves | Edges cross shards, and the start would grow with the data |
| Only report misordered edges | The operator would have to repair what the runtime can |
| A flag that the upgrade of a directory sets | A restored backup would lack it. Instead, founding a shard writes "checked", so all other data is unchecked. That includes 0.1.0's, needlessly |
| Keep the result in the leader's memory | A restart would hide a known cycle until the next pass ends. The count is stored |
| Count a cycle among the problems that `cluster restart` waits for | A rolling restart would wait for an application's event |

## Cost
364 lines of the product were added, and 0 removed. An application without recursive classes runs one read-only event for each shard. Otherwise a leader runs one event at a time for 32 contexts,
and holds their keys in memory. A change of leader restarts an unfinished pass, and one that left a cycle. Contexts with a cycle are checked again every 30 s. The pass was not timed.

Until the pass reaches a misordered edge, a cycle through it can still commit. The pass then reports it.

**Tests.** `MisorderedEdgeTest`.
