# Convoys on a gathered shard

Continues [running a handed-down event once](provisional-plans.md).

## Problem
At 10,000 requests/s, the marketplace's `steady` refused requests in 12 of its 17 seconds, with one loop 95 to 98% busy. Its last seconds had a p99 of 69 to 89 ms, so that loop could serve the load.
It had two stable states, and the slower one cost more CPU for each event.

## Method
The real code ran in the simulator on 12 or 16 nodes, with a tenth or a fifth of the data. A loop was charged fixed costs for each message, byte, socket write and run, so a run is deterministic.
Every 10 ms, each waiter was classified by the state of the holder that blocked it. A change of seed moves the onset by more than most of the changes below do.

With the settled loop 66% busy, the onset ended after 1.3 s. With costs a sixth higher it lasted 3 s in one run and all 8 s in another, with 2,000 waits a second and 1,400 gathered contexts.
Over half of the waiters were blocked by **an event of the same shard that itself waited there**. It held a seller while it waited for a ranking, so one remote holder stopped all who shared any context with its waiters.

## Changes

| change | what showed the need |
| --- | --- |
| An attempt that waits for its own shard holds nothing there, and asks for all again at its turn. After 16 turns it waits in ownership order as before | The classification above. With 4 turns, 40 to 80 attempts a second fell back, and started the convoy again |
| A stale plan of a run on the loop takes no own units, since the next run follows in the same task | It entered the table, queued behind waiters, and was validated twice |
| A handed-down event gets 16,000 steps on the loop | A tenth of the checkouts exceeded 2,000, and held the hot units while a worker ran them |
| A writer that queues behind a waiting reader is handed down | Only a waiting writer marked a unit. Bids behind an auction's readers formed a queue of 20 for seconds |
| An equal local read reuses its result until one of its contexts is written | Half of that loop's reads are hits. A write count for each of 4,096 hashes of a context is the only cost of a write |

Simulated, with the settled loop near its limit. Each row omits one change, for two seeds:

| | settled loop | refused in the onset | p99 of the third second |
| --- | --- | --- | --- |
| all changes | 89, 88% | 3,983; 2,372 | 553; 52 ms |
| without turns | 90, 89% | 782; 4,833 | 199; 456 ms |
| without the steps | 90, 85% | 5,312; 5,136 | 134; 169 ms |
| without the rule for readers | 88, 87% | 4,298; 4,700 | 147; 174 ms |
| without reused results | 94, 94% | 4,292; 4,635 | 64; 92 ms |

**Only the reused results have a gain that two seeds show,** 6% of the loop. `OwnUnitsTest` shows each of the other mechanisms, and the real runs show their sum.

## On real nodes
40 nodes on 32 cores, loopback, steal at most 0.3 cores, 10,000 requests/s, single checked runs with 5 s of warm-up. `tenure hot` ran once in each.

| `steady` | refused | of them checkouts, after the warm-up | seconds with refusals | p99 of the last three seconds |
| --- | --- | --- | --- | --- |
| 3b05906e, 12 s | 10,764 | 3,194 | 12 | 159, 89, 69 ms |
| The first four changes, and a longer queue, 12 s | 8,547 | 23 | the first 3, and 2 with `tenure hot` and a profiler | 46, 88, 53 ms |
| A draft of c14bb362, 10 s | 6,665 | 0 | the first 3 | 64, 65, 54 ms |

`flash_sale` did not improve: 16,975, 13,211 and 16,814 of 150,000 were refused. In the simulator it needs a third more of that loop than `steady`.

With all changes landed, and without `tenure hot`, in single checked runs of 5 + 10 s:

| load | refused | p50 | p99 | worst second | busiest loop |
| --- | --- | --- | --- | --- | --- |
| `steady`, 10,000/s | 5,853, all in the first 4 s | 6.8 ms | 49.6 ms | 86 ms | 89% |
| `flash_sale`, 7,000/s | 0 | 8.1 ms | 122 ms | 363 ms | 83% |

20,000/s was not run.

## Tried without a gain

| idea | result, simulated |
| --- | --- |
| Marking a unit after 24 conflicts in a period instead of 8 | 640 hand-downs a second instead of 920, but 4% less load, six times the waits and a longer onset |
| Not gathering a context that has made one call, such as the previous bidder | A quarter of the moves between waves, and up to 5% less load. The p99 went from 428 to 376 ms in one seed, and from 227 to 311 in the other |

## What stands in the way
**The targets are missed,** apart from the p99 of `steady` at 10,000/s. The loop is about 90% busy once settled, so it cannot drain the backlog of its first seconds, in which its code is not compiled and its peers' caches are cold.

| part of the settled loop, in the simulator's JVM | share |
| --- | --- |
| The one run of each handed-down event | 22% |
| Its plan and commit; receiving it and caching its state | 11%; 11% |
| Reads and reservations | 21% |
| Prepares, commits and fetches of other shards | 8% |

No method has over 7%. On real nodes, socket writes add 9%.

- **A batch at the anchor was not built.** It saves waits and second runs, and the settled loop has few of either.
- **The compiler's limits of a node with one loop cost this loop 13%,** of which speculation is 7%, in one comparison of its CPU time. They protect [the first seconds](speculation-and-minimum-tick.md) of all other loads.
- Auctions cause 660 of its 1,400 prepares a second, mostly for the dominators of bidders. They live there only because the root created them, and spreading ignores a shard that coordinates contended events.
- Its own requests get less of a saturated loop than handed-down ones. While `tenure hot` ran, which makes every read take claims, reads had a p99 of 1.1 s, and checkouts of 0.2 s.
