# Where the time goes on separate machines

## Questions that needed machines
On one machine 40 nodes share 32 cores and one disk, and a packet costs a twentieth of what it costs between machines. So it cannot answer these:

1. With a machine for each node, what are the main job's requests waiting for, and what limits the rate on 10 and on 40 machines?
   Do leaders leave a starved machine, and return gently after the loss of a zone? Nothing since 174a0edb had run between machines.
2. Does the next target (4 million students, 200,000/s) run in three zones, through a zone's loss, a backup and a power loss?
3. What do the round's changes gain between machines?
4. Now that a hot shard spreads sooner and in bulk, what rate do 40 machines hold, and does the next target still refuse requests for a minute?
   On one machine, the shards that receive the hot department share their cores with the shard that gives it up.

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

## In between: cb8d384d
It had one connection for each pair of processes, and the first counter shares. These were other machines, with less steal (0.1 to 0.2 on the median one).

- **Nothing was split or spread** in 46 s of `opening` at 60,000 to 180,000/s, so 135,000/s was the most answered. The trigger needed more CPU time than a saturated loop gets there.
- The next target answered 186,000/s, and all lasting refusals were at the hot department's shard, mostly of reads.
- Pacing variants alternated every 4 s under even traffic. At 20,000/s, p50 was 15.9 ms with a write budget of 10% and 12.2 without; at 140,000/s, the budget cut refusals from 8,100/s to 3,100.
- Pinning each loop to a core cut its wait from 26% to 18% at 140,000/s, and p50 from 48 ms to 44, but the I/O thread waited longer. It was not built.
- At 837792f5, `--loops 3` was no better than two loops: p50 21, 32 and 57 ms at 20,000, 80,000 and 140,000/s, against 15, 29 and 39. One unchecked run each.

## After: 47285dc6
The worst second was 154, 88 and 351 ms, against 265, 400 and 308 before, and a target of 30.
These were again other machines, so the difference is within what hosts cause. The table is of the quietest run, with a round trip of 2.4 ms (p99 14), a sync of 0.78 ms,
and steal of 0.56/1.08/1.55. A request's phases are from the first run, which traced 0.5% of the events (p50 17.3 ms, p99 90). The senders were the four of six with the least steal.

| phase | took | limit, and how it is counted | 50% / 90% / last | where the time went, in cores of the median machine | why the last were last |
| --- | --- | --- | --- | --- | --- |
| start, until ready | 13.0 s | 2 s, estimated | listening 3.8/5.7/10.4 s; ready 12.7/12.9/13.0 s | mostly idle after its own start | all wait for the last process, and for the founding command |
| warm-up | 49.7 s from the start | 15 s: its 58 CPU seconds on 4 cores | 27.9/34.3/49.7 s | computing 1.5; sending 0.03 | slower machines: the busiest used twice the median's CPU |
| import | 13.3 s | 2.5 s: its 400 CPU seconds on 160 cores | 13.2/13.5/13.5 s | computing 0.5; sending 0.3; disk 0.03; idle 3.1 | no tail: all wait for the importer |
| load | 30 s | open loop | mean time at a leader 11.4/13.3/20.5 ms | computing 0.35 (loops 0.24); sending 1.2 (I/O thread 0.24, tunnel 0.32, kernel 0.6); waiting for the disk 0.15; stolen 0.56; idle 1.7 | steal: the last lost 0.9 cores, and was then avoided |
| typical request | 14.2 ms | 8.0 ms: three round trips and a sync | | 13.0 ms at the leader: prepares and their replication 11.9, own log 0.5, computing 0.2 | |
| slowest 1% | over 51 ms | 20 ms: one of those round trips at its p99 | | 94 ms at the leader: prepares 79, fetches while planning 12 | waiting for a machine that lost its cores |

The typical request is within twice its limit, and the slowest 1% at 2.6 times in the quietest run.

**Rate.** The most answered of `opening` rose from 121,000/s (the highest step tried) to 221,000/s, because the hot department is now spread and its counter split. At 200,000/s a request costs 491 µs of machine time:
175 in the loops, 60 in the I/O thread, 77 in the tunnel and about 130 in the rest of the kernel. At that cost the 160 cores would allow 326,000/s.

### What stood in the way
1. **Steal and waits for cores.** No machine got more than 2.95 of its 4 cores busy. A saturated loop runs 60 to 70% of the time, and waits for a core for 25 to 30%; moving the writes to an I/O thread did not change that, against my guess.
   Ten machines with a median steal of 0.15 held p99 at 23 ms, and 25 in the worst second, at 20,000/s. No run had dedicated hosts.
2. **The slowest leader's admission queue.** At 100,000 to 200,000/s the slowest 1% spend 210 to 380 ms in it, while the median loop runs 32 to 44% of the time. Those shards cause nearly all refusals.
   Leaders are still uneven: 4 on the median machine, and up to 12. There are 2 to 4 elections a second.
3. **Spreading starts late and is slow.** On 20 and 40 machines, 60,000/s has a worse p99 than 140,000/s, since the hot shard saturates first and the moves then wait in its queue. With 4 million students,
   805 contexts had moved 7 s after the step, 3,400 after 30 s, and 6,500 after a further 36 s of load. Until then that shard's machine got 22,000 requests/s.
4. **A second burst of load** on that cluster, after 37 idle seconds, had requests of up to 8 s, and 340,000 refusals in 10 s. The cause was not isolated. The counter's shares were merged and split again during that load.
5. **A zone's return** refuses requests before any leader moves, in all three tests. Catching up competes with the load; that is a guess.

## With spreading in bulk: 7a4e75a7
[The manual of that time](figures-before-flow-control.md) has the runs. All seven histories passed the checker, with 57.8 million requests. These were other machines again, with more steal, and every cluster had three zones.
The two commits did not alternate, so only the large differences below say anything about the code.

| | 47285dc6 | 7a4e75a7 |
| --- | --- | --- |
| main job: worst second; steal on the median machine | 154, 88 and 351 ms; 0.6 to 1.0 | 84, 289 and 179 ms; 0.7 to 0.9 |
| 40 machines at 60,000/s, where the hot shard saturates: p99, refused | 1,375 ms, 7% | 192 ms, 0.04% |
| 40 machines at 100,000/s; 140,000/s; 200,000/s | 204 ms, 0.4%; 344, 0.5%; 455, 3% | 336 ms, 0.3%; **972, 4%**; 566, 5% |
| 40 machines: most answered | 221,000/s | 233,000/s |
| 10 machines at 60,000/s; steal on the median machine | 148 ms, none; 0.2 | **566 ms, 10%**; 0.6 |
| 10 machines: most answered | 79,000/s | 73,000/s |
| 4 million students, 30 s after the step: contexts moved; refused | 3,400; 10% | 9,250; 10% |
| the same, afterwards | 2 to 8% refused, and still moving after a minute | all 10,829 moved after 37 s; then 18 s without a refusal, at a p99 of 109 ms |
| a zone is cut off for 20 s at 200,000/s, and returns: refused | 427,000 in a separate load, which began after an idle period | 299,000, and 111,000 after the return |

The rates from 140,000/s on ran on a new cluster, after only 5 s at 20,000/s, in which it refused 125 requests. At 47285dc6 they were the end of one ladder.
The 10 machines had two senders instead of one, and ran beside the 30 on which one machine was starved. That cluster refused 506 requests in its first 5 s at 20,000/s.
In the main job's second run, a script starved one machine by mistake, until 10 s before the load.

**The answer.** Forty machines held 40,000/s in one run, and 80,000/s just missed, with a p99 of 104 ms and 179 refusals. The next target refuses for 37 s instead of over a minute, and as much as before in the first 30.

The table is of the main job's first run, with a round trip of 3.0 ms (p99 22), a sync of 1.0 ms, and steal of 0.71/1.73/2.50. A request's phases are from the third, which traced 0.5% of the events.

| phase | took | limit, and how it is counted | 50% / 90% / last | where the time went, in cores of the median machine | why the last were last |
| --- | --- | --- | --- | --- | --- |
| start, until ready | 27.6 s | 2 s, estimated | listening 6.3/9.8/23.6 s; ready 25.3/26.1/27.6 s | mostly idle after its own start | all wait for one machine, which lost 2.5 cores in all three runs |
| warm-up | 84.6 s from the start | 18 s: its 71 CPU seconds on 4 cores | 38.8/43.9/84.6 s | computing 0.9 | that machine |
| import | 13.3 s | 3 s: its 470 CPU seconds on 160 cores | 12.7/13.3/13.5 s | computing 0.6; sending 0.3; disk 0.03 | no tail: all wait for the importer |
| load | 30 s | open loop | mean time at a leader 13.1/18.2/19.5 ms | the node 0.78; tunnel 0.32; other kernel time 0.5; waiting for the disk 0.14; stolen 0.71; idle 1.6 | steal; eight machines were avoided, which is the limit |
| typical request | 17.7 ms | 10 ms: three round trips and a sync | | 15.1 ms at the leader: prepares and their replication 14.0, own log 0.6, planning 0.2 | |
| slowest 1% | over 57 ms | 29 ms: one of those round trips at its p99 | | 100 ms at the leader: prepares 96 | waiting for a machine that lost its cores |

### What stands in the way
1. **Steal and waits for cores,** as before. At 233,000/s the median machine keeps 2.65 of its 4 cores busy, and its loops run for 54% of the time and wait for a core for 26%. A request costs 409 µs, at which 160 cores would allow 390,000/s.
2. **The slowest leader's admission queue.** At 140,000/s the slowest 1% spend 977 ms in it, while the median loop runs for 37% of the time. The machine with the worst mean was busy without steal, and led six shards; it was not avoided.
3. **Spreading is ten times slower with 4 million students.** Its 10,829 contexts moved at about 300 a second, against 3,657 in about 3 s with 400,000 students, and 10,755 in 1.3 s [on one machine](spreading-under-overload.md). Larger rosters may be the cause; that is a guess.
4. **Spread contexts return during the peak.** In the 18 s after the last move, 1,254 went back, and then refusals resumed. By the end of the load 3,940 had returned, and 3,056 more had been spread.
   Of 41 failed moves, three preceded the zone's loss, and were refused by an overloaded shard. Whether the returns caused the refusals was not isolated. Next: no return while the first shard is busy.
5. **Ten machines never spread the hot department,** at either commit, although they refused requests from 40,000/s on. The trigger leaves a hot shard alone when the whole cluster lacks cores; which condition held was not recorded.
6. **A zone's loss and its return** still refuse requests, for the whole outage and for 19 s after it.

The four tests used 373 core-hours, of which this one took 113.
