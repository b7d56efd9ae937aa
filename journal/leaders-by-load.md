# Loops balance their leaders themselves

## Problem
Three findings on 40 machines, and one on a single machine:

- Under even traffic at 200,000 requests/s, one node led 7 shards with 2.7 times the median load, and the balancer moved 24 leaders in 7 s.
- After a zone was cut off, nothing balanced its 51 leaders, since the controller waits for a healthy cluster and plans with preferred leaders.
- All 51 returned within 4 s, four of them to a starved machine, and a request took 912 ms.
- Every run of the main job had 3 to 6 handovers between the import and its end.

The cause of the first was read from the code, and not reproduced. The controller's rates were medians over 35 s, but a loop's notice of a dominant shard replaced that one shard's rate with a fresh one.
After a rise of the load, each loop that sent no notice seemed nearly idle, and received the shards of all that did.

## Options
| option | verdict |
| --- | --- |
| Fresher rates in the controller | Not built. Its sweep takes 3.5 s on 40 nodes, it loses its rates with its leader, and it would have to rewrite the map during an outage |
| An order of succession in each assignment | Not built. It is even by count with no second handover, but changes Raft's election, and leaves a hot shard's successor with its own shards |
| Local rules beside the controller's weights | Not built. Two balancers with different rates undo each other |
| **The map evens out counts, and each loop compares its load with its peers'** | Chosen. A shard can only go to its replicas, so a loop needs two to six reports, which are one second old |

The requests to retain a hot shard and to relieve its leader are gone, and so are the surges. A handover for load is never stored, so each has a way back: the ordinary return.

## The rules
Every handover leaves its destination with less load than its source had. `LoadRulesTest` draws 50,000 pairs of loops with unequal costs, and finds none undone.

- **Rates decide for a dominant or displaced shard, and CPU time for a saturated loop.** Uneven load that saturates nothing moves nothing; the controller used to move it after 20 s.
- **Capacity is each loop's own cost of a message:** its CPU time, divided by the messages of the shards that it leads plus 0.3 of those that it follows. The 0.3 is an estimate.
  Without the followers' part, a loop that leads little seems many times slower than it is.
- **A node without leaders shows no wait for its core,** [even if it is starved](core-waits.md). So while it waits for shards, it keeps a thread runnable for 30 ms each second, and reports the share that it got.
  Its peers then do the same. With an absolute threshold, no shard would return on a machine that is busy for all its nodes.
- **Returns are staggered** by a shard's rank on its node and the node's rank in the cluster, which needs no coordination between the sources.

## Results
Simulated, in `LeaderLoadTest`:

| case | result |
| --- | --- |
| 3 of 9 nodes are cut off, with the metadata leader | Each other node leads 6 of 36 shards within 7 s. They return at most one to a node in 0.9 s, and no request takes 100 ms |
| One node pays nine times as much for a message | One handover in 40 s |
| All three do | None |
| A hot shard's leader crashes | Its successor leads no other shard 8 s later |
| A restarted node gets a third of a core | It leads nothing until that ends |

Removing the rule for displaced shards leaves 8 and 4 leaders a node, and removing the stagger returns 4 at once. The rules for a saturated loop and a starved node each fail their test too when removed.
The main job on 40 nodes, with 3.2 cores of steal, had 5 handovers against 3 to 8 before, and no node was avoided (one run).

Three real nodes on one busy core each, at 2,500 requests/s, in a single run: the slowest request of an evacuation, a shed and two returns took 184 ms. Two of those seconds had a p99 of 170 and 128 ms, against 8 to 16 otherwise.
In the simulator a handover costs at most 17 ms, so the cause is probably code that runs for the first time; that was not profiled. Nothing was measured between machines.

## Cost
One small message to each peer per second while there are events. Main code: about 350 lines removed and 690 added, of which 70 only moved.
A client's first request to a displaced shard goes to the preferred leader, and costs a round trip more.

## What failed
- Shedding displaced shards whose return was only pending moved them twice after a restart of all nodes, and to loops with cold caches.
- Counting a peer as warm at half this loop's uptime gave shards to a node that restarted every 10 s.

## Open
- Followers stay on a hot loop. They are 7% of its time at saturation, and moving one copies a shard under load.
- Load moves only between loops that share a shard, so a cell with two hot shards stays busier than the others.
- A loop's cache is not warmed under load before a shard returns to it.
