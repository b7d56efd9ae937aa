# Holding the main job between machines

## Questions that needed machines
One machine has no steal that differs by node, no round trip, and one disk for all replicas. So it cannot answer these:

1. Which mechanism changes leaders in a healthy cluster, and what refuses requests after a zone has returned? Eighteen servers in three zones are the smallest cluster that showed both.
2. Do the new flow control, failure detector and pacing of a returning node remove those refusals, and the ones at a round trip of 25 ms? The same eighteen.
3. What rates do 10 and 40 machines hold with early spreading, and what is the main job's worst second on 40? The targets name those sizes.
4. Why does a loop wait for a core for 60% as long as it runs, beside idle cores, and can a node avoid that? It occurs only on small virtual machines. Six servers are enough.

The tests took 238 core-hours. The rig and its terms are those of [the earlier tables](where-the-time-goes.md), and [question 4 has its own entry](waits-beside-idle-cores.md).

## What the machines showed before any change
Eighteen machines ran 3c12e536, with half of the load on one department.

- **No election in a healthy cluster was a timeout.** All were handovers: the third of three slots for avoided machines flapped every 8 to 10 s. We had expected slow heartbeats, so the failure detector could not fix this.
- **A zone's catch-up refused nothing.** The refusals came when six shards were handed to a node that had been ready for 2 s, and had not compiled its code. The earlier guess was that catching up competes with the load.
- **Spreading caused the only outage of the healthy run:** 5,947 moves in 3 s halved the answered rate.
- The hot loop is saturated while it runs for 45% of the time, since it waits for a core for 29%. No trigger by CPU time or served rate works there.

## Drafts that failed on machines
Each had passed in the simulator.

| commit | what happened | change |
| --- | --- | --- |
| About 3892f658 | Ten machines at 80,000/s started nearly all moves at once, and answered 6,000/s for a second | [Few moves at a time, and earlier](early-spreading.md) |
| The same | An avoided node handed four shards to one that had just restarted: 2,617 refused | ae993376 |
| 27732817 | With 4 million students, 400 contexts moved in a second, and 8.5% of the peak was refused | The split by size had parted the courses from their department (df605fc8) |
| 5931005c | The early spreading itself refused 706 and 10,024 requests at 20,000/s, where 3c12e536 refused none | [No hurry without more load](bugs/early-spreading-hurries-itself.md) |

## Results
The commits alternated on the same machines, and every history passed the checker. New is 5931005c, and † 4062d181. Times are in ms. Refusals include each rate's first 5 s.

| load | figure | 3c12e536 | new | target |
| --- | --- | --- | --- | --- |
| Main job, 40 machines | worst second | 553, 148, 130 | 302, 88, 132, 72† | **missed:** 3.0 to 5.5 times the run's limit |
| | p99 | 289, 56, 82 | 141, 55, 56, 47† | |
| | median steal; round trip's p99 | 0.4, 0.5, 0.5; 28, 23, 29 | 0.9, 0.5, 0.4, 0.4; 46, 24, 18, 16 | |
| | elections in 30 s | 85, 38, 47 | 24, 29, 18, 26† | **missed:** one a minute |
| 18 machines, healthy | elections in 55 s | 46, 46 | 34, 25, 5† | **missed** |
| A zone loses power and returns | refused | 70,452; 3,789 on other machines | **0, 0, 0†** | met |
| | slowest request | 3,565; 1,987 | **1,015, 1,207, 1,156†** | met: 1,500 |
| A round trip of 26 to 29 ms | refused | 96,531; 0 on other machines, already spread | **0, 0, 0†** | met |
| | p99 | 436; 148 | 233, 172, 161† | **missed:** 150. The round trip's own p99 was 46 to 54 |
| 10 machines | refused at 60,000/s | 0, 4,290, 0 | 22,592, 0, 6,346 | |
| | at 80,000/s | 93,718, 788, 6,000 | 75,550, 3,716, 24,929 | **missed,** and no gain |
| | at 100,000/s | 126,124, 101,710, 168,467 | 76,802, 29,208, 16,227 | |
| | steal of the worst machine at 80,000/s | 1.8, 1.5, 0.7 | 2.5, 1.0, 1.7 | |
| 40 machines | refused at 60,000/s | 5,381 | 0, 0, 0† | |
| | at 100,000/s | 1,683 | 2,163, 0, 0† | |
| | at 140,000/s | 16,340 | 16,066, 323† | |
| | at 200,000/s | 99,930 | 84,616, 73,655† | **missed** |
| 4 million students, unchecked | refused in the peak | 8.5% for 37 s, earlier | 0.7%: 9,859 in 5 s, and 27,113 later. None returned | **missed** |

3c12e536 ran fewer than three times in the zone's loss, at the long round trip, and above 20,000/s on 40 machines.

## Where the time goes
The main job on 40 machines at 4062d181, with a round trip of 2.2 ms (p99 15.5), a sync of 0.73 ms, and steal of 0.41/1.08/2.20. The first three rows are of the run before it, at 5931005c.

| phase | took | limit, and how it is counted | 50% / 90% / last | where the time went, in cores of the median machine | why the last were last |
| --- | --- | --- | --- | --- | --- |
| start, until ready | 15.1 s | 2 s, estimated | listening 6.2/10.1/12.9 s; ready 14.4/15.0/15.1 s | computing 1.3; the rest idle | all wait for the last process |
| warm-up | 57 s from the start | 15 s: its 58 CPU seconds on 4 cores | 27/39/57 s | computing 1.0 | steal: two of the last three were later avoided |
| import | 11.2 s | 1.4 s: its 230 CPU seconds on 160 cores | 11.1/11.5/11.6 s | computing 0.5; sending 0.3; disk 0.03 | no tail: all wait for the importer |
| load | 30 s | open loop | mean time at a leader 10.3/11.8/15.7 ms | the node 0.81, of which loops 0.34; tunnel 0.36; other kernel time 0.5; waiting for the disk 0.14; stolen 0.41; idle 1.7 | steal: the last lost 1.4 cores, and led six shards |
| typical request | 11.5 ms | 7.3 ms: three round trips and a sync | | 8.7 ms at the leader: prepares and their replication 7.9, own log 0.3, planning 0.2 | |
| slowest 1% | over 47 ms | 21 ms: one of those round trips at its p99 | | 55 ms at the leader: prepares 52 | waiting for a machine that lost its cores |

The typical request is at 1.6 times its limit, and the slowest 1% at 2.3 times. The hot department's writes are now as fast as the others.

## What stands in the way
1. **A request waits for the slowest of its leaders,** and an event has two or three. With seven machines avoided, leaders still ran on one that lost 1.4 cores. Only a second attempt elsewhere could hide that, and a shard has one leader.
2. **The slowest machine sets the rate.** At 200,000/s the median loop runs 49% of the time and waits 28% for a core, while the slowest 1% spend 1.1 s in one leader's queue. On ten machines at 80,000/s, the slowest had shed to two shards, and still lost 1.7 cores.
   A shard can move only among its three replicas, and contexts do not leave a slow machine. [Cores of their own for the loops](waits-beside-idle-cores.md) cut p50 at saturation by a third.
3. **Handovers follow steal** during a cluster's first minute under load, [until the history of avoidances has filled](leaders-stay-put.md). No longer healthy run was made.
4. **Moves stop their contexts' events,** which gives seconds with a p99 of 0.4 to 0.9 s, so a step straight to saturation is refused for a few seconds.
