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

## Decision
It is behind `--spread-load`, and off. A default must not refuse requests at rates that the cluster holds without it. Not tried: one move at a time with
pauses, and marks that ignore moves altogether.
