# Large plans in slices

A read over 100,000 contexts deposed its leader. On three nodes of a machine with a load average of 45, 14 reads raised the sum of the terms by 61, and 5 were refused.

A profile of one node's event loop had 643 samples in the task that received the plan: 263 taking access, 225 validating, 70 releasing and 51 sorting.

| option | verdict |
| --- | --- |
| Validate on a worker | Leaves the access table, the larger half, on the loop |
| Send heartbeats from another thread | Hides a loop that is really stuck |
| **Take and validate 2,048 contexts a task; sort on the worker** | Held access keeps a checked guard true |

A new plan replaces the old one's request context by context. Releasing everything first would let writers in between the slices, and the read would never finish.
The release stays one task: an escrow hold that outlasted its applied effect would be counted twice.

After the change, 14 reads all committed in 0.6 to 1.5 s, with no election. With scattered placement they all committed, and the terms rose by 6.
Two nodes had a collection of over 300 ms in that run, which slices cannot shorten.

## Scattered contexts
Three nodes with 768 MiB each, on a 32-core machine that others loaded. Ten reads over 100,000 scattered contexts caused 6 elections. I expected the fetch answer to be the cause; it had 27 of the loop's 849 samples.

| cause | evidence | change |
| --- | --- | --- |
| A full collection | Pauses of 139, 157, 92 and 389 ms in a row, from 767 to 76 MiB | `G1MixedGCCountTarget=4` |
| Grouping 100,000 misses on the loop | One task of about 130 ms | The worker does it |
| Encoding the prepares of all shards in one task | 73 samples | A task for each. A large prepare is therefore not compared with the last one |
| A fetch and its answer in one task | 27 and 24 samples | Messages of 2,048 reads and 8,192 units. The answer names what is left |
| A range in one task | By reading | A range guard carries its cost, and a run splits it into claims of 4,096 |

A read promotes about 65 MiB in each young collection. G1 spreads its candidates over eight mixed collections and starts no marking meanwhile, so the heap filled with garbage. In 30 reads:

| mixed collections | peak heap | evacuation failures |
| --- | --- | --- |
| 8 | 747 MiB | 2 |
| **4** | 535 MiB | 0 |
| 2 | 491 MiB | 0 |

Fewer collections make each longer. Their effect on the main job was not measured.

The changes were measured only together. Four runs of 14 reads caused no election, two of them at a load average above 50. Three runs of 30 reads at a load average of up to 90 had 4 or 5 each, with young
collections of over 300 ms. An election is a 300 ms timeout, so a test on real processes that allows none would assert a wall-clock time. The simulator's tests assert the slices instead.

The release, the application of a large write, the decoding of one prepare, and the check of an event's time over its ranges are each still one task.

## Many reads of large values
Bursts of 100 reads of 3 MB caused 2 or 3 elections in five bursts. No task was long. But steps ignored bytes, so each request digested over 1 MB on the loop before it moved to a worker. Then
each result was validated as it arrived: 141 of the loop's 624 samples. The loop's queue is first come, first served, so a heartbeat waited behind them all.

A scan counts a step for each 64 bytes, and the slices of one leader's events take turns in a queue of their own, one for each task.

| | elections in five bursts | reads that committed, of 100 |
| --- | --- | --- |
| before, two runs | 2 and 2 | 16 to 70 |
| after, two runs | 0 and 0 | 16 to 22 |

The others are refused as overloaded. More are, because results wait for validation with their memory reserved, where a blocked loop had serialized them.
Without the collector's option, one run had 2 elections, and one under a profiler at a load average of 90 had 18.
