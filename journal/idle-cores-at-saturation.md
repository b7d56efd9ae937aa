# Why cores are idle at saturation

**One loop, the hot department's, sets the rate.** The other loops sleep because it gives them no more work. The targets of 200,000 requests/s and of a worst second of 10 ms are both missed.

## Problem
Three nodes saturated at 140,000 to 150,000 requests/s with 7 to 9 of 32 cores idle, and [five guesses were wrong](where-the-time-goes-on-one-machine.md#what-stands-in-the-way).

## Method
A throwaway patch made every loop write its sums each second: CPU time and run delay from `schedstat`, time in the pacer and in `epoll`, the wait of its input, its events' phases, syncs and collections.
All processes switched variant together every 1 or 2 s. The job is `opening` on 32 virtual EPYC cores, over loopback, with syncs of 0.8 to 1.3 ms. 3x10 is 3 nodes of 10 loops; the default there is 8.
**Every figure is from one unchecked run,** with a steal of at most 0.3 cores unless stated. Two runs may have had different hosts, so only the variants of one run compare well.

## Where a request waits
3x10 with 4,000 requests in flight, at 149,000/s. A request takes 27 ms, and 22.8 of them at its shard: 0.8 in the admission queue, and 21.4 from the prepares to their answers.

| thread | runs, % | waits for a core | in the pacer | in `epoll` | an iteration, weighted by time, ms | wait of its input, ms |
| --- | --- | --- | --- | --- | --- | --- |
| The hot loop | 90 | 3 | 4 | 2 | 3.6 | 2.6 |
| The mean loop | 63 | 14 | 23 | 10 | 2.2 | 1.2 |
| A node's I/O thread | 44 | 18 | | | | 0.4 |
| A client's thread | 46 | 6 | | | | 0.0 |

The columns overlap, since a wait for a core ends each sleep. The load generator and the client are no limit, and no log ever waited for a segment.

**No single queue is long.** A replication round has four hops between loops, and each costs the input's wait, the rest of an iteration and two I/O threads: about 3.5 ms. An event of the hot department has two rounds.
As the hot loop fills, its batches grow, until the latency matches the requests in flight.

| variant | requests/s | the hot loop: runs + waits | the mean loop | loops' CPU for a request, µs |
| --- | --- | --- | --- | --- |
| As it was | 149,000 | 90 + 3 | 63 + 14 | 126 |
| No pacer, poll interval or pause after a sync | 144,000 | 88 + 7 | 61 + 19 | 127 |
| A flush after each millisecond of input | 144,000 | 89 + 4 | 62 + 14 | 128 |
| That, spinning for 0.5 ms and no pacer | 118,000 | 82 + 13 | 78 + 13 | 198 |
| Iterations of at least 2 ms | 141,000 | 85 + 1 | 57 + 4 | 122 |
| Of 4 ms, and thrice the pause | 119,000 | 69 + 1 | 44 + 3 | 111 |
| 3x8, another run | 150,000 | 94 + 1 | 74 + 3 | 118 |

So pacing is not the cause, and 10 loops gain nothing over the default. Their waits for a core beside idle cores remain unexplained; 8 loops hardly have them.

The hot loop's profile, in %: prepares 40, of which 29 validate and apply effects, planning the events of its own students 14, followers 4, snapshots 4, decoding 4 and commits 3. The store is 37 across those.

## What was changed

| change | load | before | after |
| --- | --- | --- | --- |
| A young generation of half the heap, not a sixth | 3x8, saturation: a node's time in pauses | 2.5 to 3.3%, at a steal of 1.5 | 1.1% |
| | 3x8, 135,000/s for 5 + 22 s: p50, p99; refused in the warm-up | 16.0, 57 ms; 2,671 | 13.3, 47 ms; none |
| A minimum iteration of 0.6 ms, not 1 (f85d8058) | 40 nodes, 20,000/s: p50, p99; loops' CPU | 6.95, 11.95 ms; 621 µs | 5.95, 10.05 ms; 795 µs |

- **A pause of any node stalls most requests,** so the three nodes' pauses add up. Counting runnable threads had missed them, because the collector's threads are runnable.
  The measured option was `NewRatio=1`. That would also triple the pauses of an import or a large heap, so 8390c838 lets G1 choose between a sixth and a half, with a goal of 50 ms, and only under a heap limit of 8 GiB or more.
  On 3 nodes of 4 loops it stayed near a sixth during the import, and used half under `opening`.
- **The I/O thread's budget for near peers** is now up to half of a core, and not 30% (da747fd8). That rests on [the earlier sweep](packets.md#the-budget), in which no budget gave a p50 of 2.1 ms instead of 2.7 at 2,000/s, for the same CPU.
  It was not measured by itself. A run that alternated 30%, 60% and no budget had 2.0 ms overall.

### The minimum iteration
Four to six seconds for each variant, on 40 nodes at 20,000/s. The gain is the factor on a loop's wait for a core, by default 6.

| minimum, ms | p50 | p99 | p99 by second | loops' CPU, µs | the mean loop waits, % |
| --- | --- | --- | --- | --- | --- |
| 1 | 6.95 | 11.95 | 10.6 to 12.8 | 621 | 5 |
| **0.6** | 5.95 | 10.05 | 9.3 to 10.6 | 795 | 5 |
| 0.4, gain 2 | 5.75 | 11.95 | 9.3 to 12.6 | 862 | 10 |
| The same, and a sync ends the sleep | 5.55 | 11.05 | 9.7 to 12.3 | 871 | 10 |
| 0.2, likewise | 5.25 | 10.95 | 9.6 to 11.8 | 889 | 12 |

Below 0.6 ms the median still falls, but waits for a core lengthen the tail. In another run, a gain of 0 changed nothing, and no pause after a sync doubled the sync's time, to 1.6 ms.
The choice gives up the target for CPU time, which was missed already. On 16 cores the minimum stays 1.5 ms.

## What relieves the hot loop
With 5,500 requests in flight. None of these became a default.

| experiment | before | after |
| --- | --- | --- |
| 3x8 with the larger young generation, which spread by itself after 12 s | 139,000/s | **167,000 and 174,000/s** in the last seconds; the mean loop runs 84% |
| 3x10, forced, at a steal of 1.2: only the quota is split; 35% of the visits are spread; all are | 141,000/s | 118,000; 123,000; 123,000 to 129,000 |
| 3x8, 96 shards, followers on loops of other indexes, no spreading, the larger young generation | 139,000/s, in the first row | 158,000/s, with 17,119 refused, mostly by the client |
| 3x10, 120 shards, such followers; it spread by itself | | 158,000/s, none refused |
| Iterations of at least 1.5 ms on loops under 75% busy, in nine comparisons | | -1 to +9%, for 2 to 8% less CPU |

- **Wrong guess:** that spreading a third of the department would cost a third as much. The split of the quota alone cost 14 µs a request and most of the loss. The first two rows disagree, and that is not explained.
- More shards leave the hot one fewer students of its own. With the usual layout its two followers' loops must take all the shards that it sheds; one of them ran 87% with the default count. A new default would also add shards to existing clusters.
- The longer iteration would add latency at every lower rate, unless it followed the load. That was not built.

In [the rig](what-an-event-still-costs.md#the-rig), three more groups of JVM options gained 1.1% at most, which is noise: partial inlining of array copies; no safepoints in counted loops, trusted final fields and no concurrent refinement; and more type profiles and inlining.

## What stands in the way
- **Until it spreads, the hot loop:** 90% busy at 135,000/s, so each pause leaves a backlog. The p99 by second was 28 to 108 ms there.
- **After that, CPU time.** The loops need 112 to 122 µs a request, and 24 of them at 95% allow 187,000 to 204,000/s if their loads are equal.
- **On 40 nodes, the disk's queue and the hops.** A sync takes 1.0 ms at 16,000 to 18,000 a second, against 0.23 alone, and shorter iterations only make more of them.

Next: measure four shards a loop with followers on other loops against the default, alternately and checked. Then find why a split counter costs so much.
