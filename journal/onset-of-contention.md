# The first seconds of a race

## Problem
On a fresh cluster of 40 nodes, `last_seats` had 3,000 to 5,000 refusals in its first seconds, and none afterwards. There were three causes.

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
