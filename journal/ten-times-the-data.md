# Ten times the data

## Problem
The next target has 4 million students. Nothing had run at that size between machines, and at today's size an export from 40 machines took 106 s, and 198 s after a ladder, while the servers were idle.
Of the 106 s, the backup took 33, or about 5 MB/s. At the target, the logs alone grow by about 45 MB/s, so a backup under load could not have caught up.

## Causes and changes
| cause | change | gain by itself |
| --- | --- | --- |
| A backup read 16 shards at a time, and asked all 160 to stay alive between those groups. Each step waited for the slowest leader, and the largest shard got one page for each 20 steps | Each stream advances by itself, with 32 reads in flight. Streams that lag go first, current ones are polled, and only those that have waited for 5 s get a keep-alive | 5 MB/s to 50, on different sets of 40 machines |
| Every `tenure` command but `node` ran on C1. Its AOT cache is recorded by a `compact` node, and the JVM replays the recorded tiers, so SHA-256 never got its intrinsic | `-XX:-AOTReplayTraining` for commands | Verifying 216 MB: 3.3 s to 1.6. Exporting it: 44 s to 15. A start costs 0.05 s more |
| Each pass over a backup copied every write, to use those of one class | A filter on the class id, before the copy | Verifying: 1.6 s to 1.2. No measurable gain for the export |
| A restore sent a batch to every shard when one was full | It omits nearly empty batches | Not measured alone |
| The generator's 16 forked processes each copied the catalog, as Python changed its reference counts: 32 GB | At most 6 processes at this size, also in the checker | The checker peaks at 15 GB, and takes about 4 minutes for 20 million requests on 8 cores |

The times of the second and third rows are single runs on a busy machine. I first blamed the decoding for the slow verification. The profile was twice as fast as the plain run,
because the flight recorder disables the cache, and that gave the cause away.

Rejected: reading all shards in each step. The hot shard's log then grows by more than a page during a step, and its snapshot never advances. That is computed, not run.

## Measured
On 40 machines at cb8d384d, which has the first and fourth changes. Single runs; the large one had three zones.

| | 400,000 students | 4 million | ratio |
| --- | --- | --- | --- |
| import | 12.5 s | 98 s, of which 35 read and validate the files | 7.9 |
| stored on the median node; the fullest | 20 MiB; 33 | 178 MiB; 272 | 9 |
| resident memory | 1.15 GiB | 1.16 to 1.41 GiB | |
| backup, with its verification | 412 MB in 16 s, idle, after 5.8 million requests | 2.6 GB in 94 s, at 60,000/s; 41 s of it verify | 5.8, for 6.4 times the bytes |
| a node restarts, or starts with an empty disk, until ready | 5 to 6 s | 6 to 7 s | 1.2 |
| all nodes start after a power loss, until ready | 11 to 12 s at f293151 | 13/18/18 s | 1.5 |
| `registration export --by-events` | 21 s | 168 s | 7.9 |
| restore onto three 8-core machines | | 125 s | |

Nothing grows faster than the data. The large history, with a zone's loss and a power loss of every server, passed the checker: 19.9 million requests.
The restored cluster had all 2.29 million writes that were acknowledged before its backup began, and the backup refused no request.
Snapshots were not timed by themselves: 59 ended during the 30 s at 200,000/s. A start and a catch-up are too short to need more progress than `status` gives.

## What stands in the way
- One thread of one machine receives a backup, at about 50 MB/s. A cluster whose logs grow faster than that cannot be backed up at that moment.
- An export runs its events on one thread, 47% of its profile, and holds a class in memory.
- An import keeps the servers a quarter busy. One process reads, validates and sends, and each phase ends with a barrier.
