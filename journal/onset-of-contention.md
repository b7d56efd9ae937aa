# The first seconds of a race

## Problem
On a fresh cluster of 40 nodes, `last_seats` had 3,000 to 5,000 refusals in its first seconds, and none afterwards. Two causes explain that, and the search found two more.

## 1. The warm-up never ran the code
Its counters showed it: of 5,000 events, none was handed down, none carried a grant, and none closed a gate. So the busiest loop of the cluster met its first 6,000 events a second in the interpreter,
and the ahead-of-time cache had no profile of that code. Now every third batch races for the budget of one warehouse, and every fourth warehouse is large enough for a gate.
The same 5,000 events then have about 950 hand-downs, 800 carried grants and 30 gates.

## 2. The backlog waited in the wrong place
A hand-down was acknowledged on arrival, so its sender's window never filled, and the whole backlog queued at the owner. Each queued event held its routing context, and so caused reports, inquiries, yields and resends,
all on the loop that was behind. In the simulation of [reused runs](reused-runs.md), with CPU 2.5 times slower at first and normal after 2 s, the owner handled six messages for each run.

Hand-downs now have a window of their own, and are acknowledged when their event starts. The backlog waits at the senders, which hold nothing for it.

| simulated | runs of the hot loop in its second half second, and the third | refused of 80,000 |
| --- | --- | --- |
| acknowledged on arrival | 1,928; 2,034 | 5,162 |
| acknowledged at the start | 2,892; 3,771 | 415 |

One window for prepares and hand-downs would have been simpler, but a prepare for any other context of that shard would then wait behind the backlog.

## 3. Two anchors for the same events
An event that needs two contended units was handed to the one at which it first waited, and stayed there. If a few went to each, then each group held what the other needed, and every event waited for a grace of 8 ms.
300 such events took 6 s, and some missed their deadline. Now a request that queues for an earlier contended context returns to its sender with a mark, and is handed to that one.
A context on the sender's own shard is exempt, since several requests of one caller would otherwise pull the hot unit's events away from it.

| 8 seeds | before | after |
| --- | --- | --- |
| 300 events on two sequences that cannot move (`GatheringTest`) | 5.1 to 6.2 s; 3 with a refusal | 1.1 to 2.5 s; none |
| goodput of `slowNodesRecoverFromSixfoldLoad` | 53 to 129/s; 4 missed deadlines | 95 to 138/s; none |

Both tests had passed only with their own seed, and failed when other changes shifted their schedules. "After" includes the second change, and carrying grants to a quiet shard.
Those two alone gave 1.8 to 6.1 s and 71 to 137/s.

## 4. One slow owner shrank every sender's window
A window shrinks while its late events wait for many different contexts. Events that were handed to one slow shard, for different anchors there, looked like that. At the smallest size,
the four slots that one context may keep were the whole window, so unrelated requests were refused on shards whose loops were 20% busy. Hand-downs to one shard now count as waiting for one context.

| simulated `last_seats` under `scatter`, one owner saturated | before | after |
| --- | --- | --- |
| refused by a sender's own queue, of 50,000 | 19,920 | 0 |
| refused in all | 20,303 | 15,165 |
| p50 | 76 ms | 9 ms |

The two runs are some commits apart; "after" also hands down near a limit.

## Result
40 nodes on 32 cores, loopback, syncs of 0.7 to 1.4 ms, steal below 0.7, 20,000 requests/s after 4 s of warm-up. These are single runs of different commits, which also contain other changes.

| | refused, all in the warm-up | p99 of its four seconds | p50/p99 afterwards |
| --- | --- | --- | --- |
| with 1 | 2,162 | 442 ms, refused, refused, 97 | 16/84 ms |
| with 1, 2 and reused runs | 1,069 | 750 ms, refused, refused, 139 | 23/107 ms |
| with 1 to 3, reused runs, marks sent to all shards and the minimum tick | 0 | 506, 253, 62, 70 ms | 17/54 ms |

## What remains
- The first two seconds are still slow. The application's own code is cold on every node.
- An owner with a fifth of its normal CPU spends it on refusals. Each quick refusal frees its sender's window for the next hand-down, so in the simulation it finished 1,800 events a second and refused 4,200.
  Its queue is bounded by the senders' windows now, and could leave all refusing to them. That was not tried.
- In that run, requests for other departments had p97 of 11 to 18 ms, and p99 of 48 to 78 ms. The slow ones are probably the 1.25% whose student lives on the owner's shard.
- Before the hand-down near a limit, a checked run of 22 s had p99 of 26 to 58 ms in its undisturbed seconds. A pause of the owner's node cost a request up to 1,117 ms, and a kill 991 ms.
