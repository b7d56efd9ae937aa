# Running a handed-down event once

Continues [gathering](gathering.md), whose one loop is the marketplace's limit.

## Problem
At 10,000 requests/s, the loop of the marketplace's root coordinates about 930 handed-down events a second, and serves 3,800 requests of its own. It ran each handed-down event 2.1 times.
A checkout creates an order, whose directory entry is on a third shard, so nearly every one needs a prepare there. The hot units change meanwhile, and the first run was wasted.
In a profile of that loop on 8 real nodes, those events' runs and plans took two fifths of the time, and its own requests a fifth.

## Method
The real code ran in the simulator on 20 nodes, with a fifth of the data. Each loop was charged its iterations' measured thread CPU time, and 8 µs for a socket write. All nodes share one JVM, and the machine was busy.
So only runs that were made at the same time are compared, and the onsets differ by a factor of two between equal runs.

## Options
| | runs on the hot loop, a second | its load |
| --- | --- | --- |
| Before | 5,872 | 72% |
| **Prepare the third shards from the sender's plan, which has refreshed its copies of them; then run** | 5,237 | 65% |
| The same, sending only the fetched slices that the plan has read | 5,350, with half as many fetches again | 65% against 63% |

The sender's plan is only a way to take access. It never commits, so it needs no argument of its own: the real run is covered by those grants, or prepares again, like any later plan.
It also waits for the anchor's units if they are held, so that the event does not run before that wait and again after it. That gained nothing that two simulated onsets could show.

The cost is one more fetch and run at the sender, whose loop is not the limit: 1,000 more fetches a second in all. Only contexts in which the plan replaces a value that it has read are fetched again.
Refreshing all of them delayed events that only add to a counter on a silent shard.

## The onset
A new load first forms a convoy. A checkout holds its entry of a ranking while it waits for a seller, a reader of that ranking waits for it, and all later writers wait for the reader. Moves waited up to 170 ms behind such holders.
The figures are the p99 of the first second in ms, for each run, with nearly free CPU:

| | p99 | contexts gathered |
| --- | --- | --- |
| As it is | 83, 103, 139, 190, 204, 253 | 215 to 389 |
| In its first two yields, a waiting attempt gives up every awaited grant, also in ownership order | 59, 77, 87 | 181 to 240 |
| Gathering after one obstacle instead of two | 66, 76, 79 | 394 to 422 |
| Both | 54, 55, 56 | 377 to 415 |
| No shrinking of windows for waits | 88, 97, 102, 149, 155, 161 | 189 to 303 |

With the CPU charged and a cold compiler, the first second had 640 to 910 ms as it is, and 460 to 760 with the earlier yield. Moving only the two contexts of an obstacle had 580 to 920, or 560 to 690 after one obstacle.
The loop is then the limit again, so none was kept. The first would also weaken the waiting rule.

## What stands in the way
The target is missed. Before this change, with the wider warm-up, one checked run of `steady` on 40 real nodes refused 24,775 of 150,000 requests, including the 5 s of warm-up, and had a p99 of 285 ms. The gain above was measured only in the simulator.

The hot loop's profile is flat after this change:

| part | share |
| --- | --- |
| The one run of each checkout | 20% |
| Its plan, validation and commit | 9% |
| Decoding hand-downs and other messages, and caching the senders' state | 20% |
| Reads and reservations | 22% |
| Prepares and commits of the checkouts that are not handed down | 6% |

With 0.6 times the measured CPU time, the simulated `flash_sale` refuses nothing, and has a p99 of 35 to 41 ms outside the first half second of a wave. So the protocol suffices, and the real loop would have to be about twice as fast.

Not built, with estimates from that profile: answering equal reads from a kept result until one of their contexts is written (8%); reads on followers (a fifth); moving the auctions away (5%, since contention gathers the busy ones again).
