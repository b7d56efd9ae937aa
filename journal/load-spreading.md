# Spreading a hot shard

## Problem
Under `ownership`, one thread serves the whole hot department. Each event that it takes part in costs it 35 µs, mostly in cache misses on
courses, sections and rosters. That thread is 85 to 90% busy from 55,000 requests/s on, while a quarter of the cores are idle.

## Options

| option | verdict |
| --- | --- |
| Place courses by hash from the start | That is nearly `scatter`, and every department would pay for more participants |
| A second event loop on the node | A shard's store, log and access table all assume one thread |
| Take the node's other shard away sooner | About 12% of that loop. The balancer does it, after 20 s of samples |
| Move the busy subtrees away when the shard is saturated | Built. Only the quota and the department stay |

The leader decides alone, as the controller needs 3 s for one pass over 40 nodes. It counts prepares only. If it counted its own events, it would
also spread a subtree whose events need one shard, and so make them slower.

## Measured
40 nodes on machine B, one run each, in steps from a cold cluster; the histories were not checked. Each cell gives the hot leader's busy time and the p99 by second.

| step | without | with |
| --- | --- | --- |
| 30% hot, 52,000/s, first 5 s | 7,677 refused | 45,578 refused |
| next 6 s | 85%; 37 to 169 ms | 73%; 45 to 221 ms, 1,869 refused |
| 70,000/s | 89%; 60 to 138 ms | 71%; 58 to 67 ms |
| 80,000/s | not run | 73%; 61 to 71 ms |
| 80% hot, 25,000/s, first 5 s | 1,344 refused | 53,792 refused |
| next 6 s | 88%; 30 to 50 ms | 86%; 37 to 381 ms, 12,615 refused |
| 35,000/s | 96%; 32 to 143 ms | 87%; 35 to 184 ms |
| 45,000/s | not run | 94%; 45 to 65 ms |

The cost per event on the hot leader halved, as predicted. I expected the 148 moves to take under a second, and did not foresee what they
set off. Events that queue behind a move mark its units as contended, so 27,000 were handed down to the very thread that was short of time. All nodes also
compile code paths that they had never run. The measured build already ignored waits behind a ranked holder, which was meant to prevent that; the change was dropped.

That first version was behind `--spread-load`, and off, since a default must not refuse requests at rates that the cluster holds without it.

## In the controller
Spreading now shares one queue of moves with [gathering](gathering.md), and [returns](returning-moved-contexts.md). A wait behind a move marks nothing.

In the simulator, with CPU time charged and the hot loop 81% busy, at 40,000 requests/s on 16 nodes:

| | p99 | slowest | busiest loop afterwards |
| --- | --- | --- | --- |
| No spreading | 10 ms | 26 ms | 81% |
| Four moves at a time | 36 | 149 | 98% |
| One move at a time | 19 | 45 | 93% |

With the loop 90% busy, four moves at a time got 5,970 requests refused. The simulator charges for messages and not for cache misses, so it shows only the cost: most events gain a participant.

On 3 real nodes of 10 loops and 32 cores, with syncs of 0.8 to 1.4 ms and no steal, in single unchecked runs. Spreading began at 85% busy for 0.2 s, one move at a time:

| | without | with |
| --- | --- | --- |
| Saturation, closed loop | 120,100/s; p99 137 ms; loop 98% | **142,400/s**; p99 54 ms; loop 93% |
| Refused in a step from idle to 100,000/s | 2,941 | 17,046 |
| p99 of the later seconds of that step | 20 to 28 ms | 49 to 85 ms |

**I had expected that acting early would be gentlest.** But a new JVM's loop is saturated for 3 s at a rate that it later holds, and spreading then cost latency for good. It also went on moving rarely used subtrees, 3,275 contexts in all.

So the next version waited for 4 s at 95%. The step to 100,000/s then spread nothing, and saturation rose from 118,800 to 130,500/s, in one run.

## Under overload
That version failed where it was needed most:

| observation | change (996edaaa) |
| --- | --- |
| On 40 machines it never started, because a saturated loop that shares its cores gets only 0.70 to 0.76 of one | A second trigger at 0.6, with at least 15,000 visits/s |
| Reads of courses saturated the shard, and only prepares counted | A read of a context that lives with its owner is a *visit* too |
| In the simulator, an overloaded shard moved 2 to 6 contexts a second | Several batches of subtrees at a time |
| The quota stayed, so the shard still took part in every enrollment | It is [split into shares](counter-shares.md), before the first move |

More moves at once are not better. With CPU time charged, 3 simulated nodes of 10 loops, 80% of 60,000 requests/s on one department, and 6,100 contexts to move:

| moves at a time | 16 | 8 | 4 | 2 |
| --- | --- | --- | --- | --- |
| refused requests | about 50,000 | 13,000 to 23,000 | 1,500 to 35,000 | 1,300 to 4,000 |

Each move makes the plans that used the context stale, and every node fetches it again. On 3 real nodes, a build with 16 moves at a time fell to 51,000 to 61,000/s for 7 s in a step to 130,000/s.

## Decision
On by default. A saturated shard spreads after 0.3 s if it has 32 visits for each event of a typical shard, and after 4 s if it has four.
With fewer, either all shards are equally busy, or it coordinates contended events, which are faster together. It runs two moves at a time, or one for every 20 shards.

Spreading skips every context that has a way back, so it never undoes a gathering. A gathering may take a spread context, which keeps its origin.

The transition still refused requests: 77,566 in a step to 100,000/s with 80% on one department at 3b05906e, and about 140,000 in drafts.
[Spreading under overload](spreading-under-overload.md) has the causes, and today's triggers and pace.

## Writes of one member
An owner that creates many independent members keeps them all on its shard, and their writes were that shard's own events, which never spread anything. So such an application was limited to one loop until its shard reached the size of a split.
An event that uses one context needs one shard wherever that lives, so it now counts like a read. Events that use several members still do not, since spreading would give them more shards.
`SpreadingTest` has the case, at 11,000 writes a second without a refusal. It was not measured on real processes.
