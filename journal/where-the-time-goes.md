# Where the time goes on separate machines

## Questions that needed machines
On one machine 40 nodes share 32 cores and one disk, and a packet costs a twentieth of what it costs between machines. So it cannot answer these:

1. With a machine for each node, what are the main job's requests waiting for, and what limits the rate on 10 and on 40 machines?
   Do leaders leave a starved machine, and return gently after the loss of a zone? Nothing since 174a0edb had run between machines.
2. Does the next target (4 million students, 200,000/s) run in three zones, through a zone's loss, a backup and a power loss?
3. What do the round's changes gain between machines?

Each needs the 40 four-core servers that the targets name, four 8-core senders, and one machine that imports and checks.

[The rig](../benchmarks/machines/README.md) runs one node on each machine, with TLS and default options. The machines are virtual, with AMD EPYC cores on shared hosts,
and a user-space tunnel on their own cores carries the traffic. *Steal* is CPU time that the host took. A/B/C is the median machine, the 90th percentile and the last.

## Before this round's changes: 3d38228b
The main job is `opening` at 20,000/s for 30 s, after 5 s that are not counted, on a new cluster. The first run's history passed the checker, and so did that of the
ladder with `opening` on 40 machines. The others were not checked, because [an export took 106 to 198 s](ten-times-the-data.md).

| run | p50 | p99 | worst second | refused | round trip, p50 and p99 | sync | steal, in cores of 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 12.2 ms | 92 | 265 | 0 | 2.2, 13 | 0.75 | 0.34/0.99/1.55 |
| 2 | 21.0 | 114 | 400 | 43 | 3.8, 30 | 1.17 | 0.55/2.09/2.48 |
| 3 | 13.1 | 74 | 308 | 0, and 148 in the first 5 s | 2.7, 28 | 0.86 | 0.38/2.15/2.47 |

The table is of run 1. A request's phases are from a fourth run, in which 2% of the events were traced (p50 15.5 ms, p99 82).

| phase | took | limit, and how it is counted | 50% / 90% / last | where the time went, in cores of the median machine | why the last were last |
| --- | --- | --- | --- | --- | --- |
| start, until ready | 12.7 s | 2 s: a JVM's start and an election, estimated | listening 5.7/7.3/9.3 s; ready 12.2/12.6/12.7 s | computing 1.6; the rest idle | all wait for the last process, since the founding needs every node |
| warm-up | 33.5 s from the start | 13 s: its 52 CPU seconds on 4 cores | 23.6/25.7/33.5 s | computing 2.0; sending 0.04 | a slower machine, with little steal; in runs 2 and 3, those with the most steal |
| import | 14.2 s | 4.1 s: its 650 CPU seconds on 160 cores | 14.0/14.3/14.4 s | computing 0.8; sending 0.3; disk 0.02; idle 2.8 | no tail: all wait for one importer, whose six phases each end with a barrier |
| load | 30 s | open loop | mean time at a leader 8.6/14.8/39.5 ms | computing 0.6 (loops 0.34); sending 1.1 (tunnel 0.36, kernel 0.76); waiting for the disk 0.13; stolen 0.34; idle 1.8 | steal, and that slower machine |
| typical request | 12.2 ms | 7.4 ms: three round trips and a sync | | 8.1 ms at the leader: waiting for prepares and their replication 7.5, for its own log 0.4, computing 0.1 | |
| slowest 1% | over 92 ms | 18 ms: the same, with one round trip at its p99 | | 67 ms at the leader: prepares 56, fetches while planning 6.7, own log 3.9, locks 0.1 | waiting for a machine that lost its cores. The senders lost 1.4 to 3 cores of 8 too, and sent 1.6% of the requests over 5 ms late |

So machines mostly waited, and most of what they did was send. A request cost 12.8 messages, 9.2 socket writes, 12.5 packets, 2.1 syncs and 3,270 µs of CPU.

### Higher rates
Steps of 12 s, of which the last 7 count. A cell has p50 and p99 in ms, and then the share refused. The two clusters of 10 ran at once, and had two machines each that lost over 2 cores.

| requests/s | 20,000 | 40,000 | 60,000 | 80,000 | 100,000 | 120,000 to 130,000 | 200,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `opening`, 40 | 16, 82 | 22, 114 | 29, 122 | 33, 228; 0.2% | 48, 391; 3% | 51, 418; 7% | |
| even, 40 | 17, 81 | 25, 145 | | 36, 476; 5% | | 44, 409; 6% | 75, 591; 20% |
| `opening`, 10 | 39, 409; 0.8% | 43, 436; 9% | 56, 931; 16% | 79, 591; 30% | 65, 497; 40% | | |
| even, 10 | 23, 100 | 30, 322; 1% | 34, 519; 11% | 50, 486; 14% | 53, 566; 33% | | |

1. **Avoided machines' leaders pile up.** The detector of [core waits](core-waits.md) chose machines with high steal, and its limit of a fifth of the nodes was always reached.
   Where two of three nodes that share their shards were avoided, the third led all 12, against a median of 4. Under even traffic it was saturated at 80,000/s, while the median loop ran 40% of the time.
2. **A saturated loop runs only 65 to 73% of the time.** It waits for a core for the rest, also without steal and with 1.2 cores idle.
3. **The hot shard** caused nearly all refusals of `opening` on 40 machines, with 64,000 messages/s at 80,000 requests/s.
4. **A zone's loss** at 20,000/s refused nothing, and the slowest request took 1.4 s. Some leaders went to an avoided machine. The zone's return refused 575 requests before any leader had moved.
   The test of a starved machine showed nothing, because the chosen machine was avoided already.
