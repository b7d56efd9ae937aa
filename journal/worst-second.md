# The worst second, before and after

## Problem
The goal was a p99 of at most 8 ms in every second of the main job, and at most half of 7e05279's and of Tarantool's. Five changes were built for it:
[pacing and direct I/O](pacing.md), [a code warm-up](warm-up.md), [warm caches](cache-warming.md), [rows in slabs](rows-in-slabs.md) and
[short loop steps](loop-steps-and-garbage.md), beside [leaders that avoid degraded nodes](degraded-nodes.md).

## Result: no gain in the worst second could be shown
`opening`, 40 nodes, 32 virtual cores, alternating on one machine. Every history passed the checker, and nothing was refused. "Lost" is the CPU-seconds that
the virtual cores waited for the host; for 790f180 it includes the two peers' runs, and so covers 2.5 times as long. Times are in ms.

| commit | lost | mean sync | p50 | p99 | worst second | first second of the warm-up |
| --- | --- | --- | --- | --- | --- | --- |
| 7e05279 | 141, 119, 180 | 1.93, 1.86, 1.99 | 10.3, 9.8, 13.6 | 25.2, 22.6, 42.0 | 31.8, 30.3, 97.7 | 132, 168, 163 |
| 790f180 | 133, 101, 426 | 1.47, 0.91, 2.44 | 10.8, 5.7, 16.5 | 28.5, 16.4, 36.0 | 58.1, 30.2, 58.7 | 83, 44, 173 |
| Tarantool | | | 2.4, 2.1, 2.6 | 5.0, 3.8, 5.6 | 11.3, 8.3, 11.3 | |
| PostgreSQL `tuned` | | | 3.3, 3.8, 3.4 | 23.3, 64.2, 27.2 | 31.6, 124.0, 32.3 | |

The median worst second is 58 ms against 32, inside the release's range. The host was starved in every run, and p50 follows the sync time far more than the commit.

Under `scatter`, on a quieter host, p50 fell by 1.3 ms, and **the tail got worse**: the median worst second is 48 ms against 38, above the release's range, for 6% more CPU. The cause is not known.

| commit | lost | p50 | p99 | worst second | first two seconds of the warm-up |
| --- | --- | --- | --- | --- | --- |
| 7e05279 | 138, 5, 3 | 11.4, 9.7, 10.2 | 31.0, 24.1, 21.6 | 43.8, 37.6, 31.1 | 404 and 122, 342 and 57, 347 and 43 |
| 790f180 | 4, 16, 9 | 8.9, 8.9, 8.5 | 28.6, 26.0, 31.4 | 47.7, 34.1, 99.1 | 342 and 279, 253 and 139, 225 and 119 |

Single runs at 39e1683 had worst seconds of 75 ms on the real shape, 117 in a step, 53 after a slow hot leader and 24 after a cut. In that commit's step, the first two seconds had 46 and 49 ms, and the fourth had 117. That is unexplained, and did not recur.
Ten minutes of `opening` (12 million requests) refused nothing, with p50 6.9 ms, p99 24 ms and a worst second of 111 ms.

On another host, the release alternated with bcd3adc, which has the correctness fixes and none of these changes. Both passed the checker:

| commit | lost | p50 | p99 | worst second |
| --- | --- | --- | --- | --- |
| 7e05279 | 45, 216, 3 | 8.6, 13.9, 6.7 | 19.2, 30.4, 15.4 | 37.7, 74.6, 59.2 |
| bcd3adc | 3, 15, 1 | 7.1, 7.6, 7.4 | 16.2, 19.2, 17.7 | 33.3, 89.2, 46.0 |

On 40 separate machines the medians did improve, from 92 to 51 ms in the worst second and from 46 to 38 ms overall. The release's runs there had worst
seconds of 62.1, 140.7 and 91.7 ms, a p99 of 45.9, 77.5 and 45.6, and a p50 of 15.7, 20.1 and 19.5, at round trips of 2.2, 3.9 and 4.1 ms. Those were longer than the new commit's.

## Faults, the real shape and 200 nodes
At e98376e, on one quiet host. Every history passed the checker, and nothing was refused or unknown. The faults began at second 6 of 15; their last two columns count from 3 s after the onset.

| run | lost | mean sync | slowest request | p50 | p99 | worst second |
| --- | --- | --- | --- | --- | --- | --- |
| no fault, two runs | 22, 6 | 1.03, 1.11 | 106, 75 | 6.5, 6.7 | 19.5, 16.4 | 28.5, 46.9 |
| `packet-loss`, two runs | 7, 7 | 0.95, 1.05 | 805, 1,452 | 6.5, 7.1 | 23.6, 17.6 | 37.2, 20.6 |
| `cut-outbound` | 2 | 0.97 | 1,140 | 6.5 | 23.0 | 31.8 |
| `cut-inbound` | 2 | 0.95 | 1,040 | 6.3 | 22.7 | 27.4 |
| `real-shape` under `scatter`, 30 s | 2 | 0.94 | 93 | 9.4 | 27.2 | 52.4 |
| 200 `compact` nodes, scale 0.1, 2,000/s | 7 | 1.83 | 60 | 10.2 | 28.3 | 44.7 |

One fault run of four met the target of 25 ms in the worst second. The runs without a fault missed it too, so the rest is the ordinary tail and not the handover.
The 200 nodes started in 17 s and imported in 14 s. The first second of their warm-up had a p99 of 1,041 ms, and they used 27 cores under that load.

- **Wrong guess:** that `packet-loss` left a p99 of 305 ms. That figure was the whole run's, the onset included.
- Every fault run had 200 to 500 ms in the last two seconds of its warm-up, and 60 to 95 ms in the next two, while the benchmark ran `tenure hot` to find its target. On three idle nodes, the first
  `tenure hot` cost each node 490 ms of CPU, 345 of them off the event loop, and the second cost 131. Forty nodes would need 20 core-seconds at once, on a machine with about 10 spare cores.

## An idle node
The release's idle node used 0.6% of a core, and 100 nodes of this version on 8 cores used 5.5% each after an import. Most of that is cache warming, which ends.
Six `compact` nodes of each version ran side by side on a busy machine, once. The table has the percentage of a core for each node, by the time since a small import.

| version | 0 to 5 s | 5 to 10 s | 24 to 44 s | event loop's share of the last |
| --- | --- | --- | --- | --- |
| 7e05279, beside each of the next two | 1.39, 1.40 | 0.86, 0.85 | 0.67, 0.77 | 0.54, 0.63 |
| e98376e | 5.05 | 1.88 | 1.78 | 1.19 |
| e98376e without the health tick | 3.97 | 1.40 | 1.55 | 0.88 |

What stays is the health tick (0.3 to 0.4), the check of the data directory (0.25) and the soft heap limit (0.1). All were kept. A slower tick on idle nodes would save 0.3% of a core, and delay
each stage of [the detection](degraded-nodes.md) wherever the arbiter, the relay or one end of the link has no events.

On the quiet host, 40 nodes used 1.1 and 1.6% each. 200 used 8.0% each, and up to 18%, from 5 to 10 s after their import. In the simulator, each of 200 nodes sends 796 censuses, 400 page requests and 400 pages
after an import, and then 21 messages a second. So warming is quadratic in the node count, and probably had not ended. No longer idle time was measured on 200 processes.

## What each part gained by itself
The code warm-up and the AOT cache were switched off together, with `TENURE_JAVA_OPTIONS="-Xshare:auto -Dtenure.warmUpEvents=0"`, alternating with the defaults at e98376e. Every history passed the checker.

| `opening` | warm code | lost | start and import, s | first second | p50 | p99 | worst second | CPU, µs a request |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 s, after 5 s of warm-up | on | 22, 6 | 28 + 9, 25 + 9 | 61, 60 | 6.5, 6.7 | 19.5, 16.4 | 28.5, 46.9 | 1,055, 1,075 |
| | off | 7, 9 | 7 + 16, 7 + 17 | 410, 708 | 8.1, 8.6 | 31.7, 33.2 | 67.5, 50.0 | 1,174, 1,179 |
| a step of 10 s | on | 1 | 23 + 8 | 58 | 6.6 | 31.1 | 58.5 | 1,097 |
| | off | 6 | 7 + 16 | 1,136 | 13.4 | 848 | 1,136 | 1,226 |

The second run without warm code refused 178 requests in its warm-up. The first run with it, and both steps, were idle for 5 to 10 s after the import.
"Off" keeps the compiler options, and is colder than the release, which had its trained cache.

Pacing was timed by itself when it was built. The other parts have no switch, and have counts from their own entries.

| part | gain |
| --- | --- |
| pacing and direct I/O | 2.5 ms of p50, for 3.5 more cores; nothing in the tail |
| code warm-up | C2's CPU in the 10 s after a step: 283 to 369 ms a node, against 684 with the cache that was trained on registration, and 2,061 with none |
| warm caches | 12,645 fetches in a 20 s run before, and 0 to 464 after |
| rows in slabs | At 10 GiB, the longest step fell from 1,202 ms to 1.3 with a fixed heap. In the main job the median young pause barely moved: 5.3 ms before, 4.5 to 4.9 after |
| short steps | A fifth as many steps over 0.4 ms, and 30% less garbage outside the store; no CPU |

## Attribution
Single runs of 15 or 20 s with `--attribute`, on different hosts. The first two recorded no syncs, so the disk hides under their other causes. Parentheses give the share that matches by chance.

| state | p50, ms | requests over 8 ms | busy loop | collection | compilation | core wait | allocation per request |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before the other parts, with direct I/O and no tick | 5.4 | 12% | 43 (45) | 13 (9) | 9 (7) | 9 (10) | 58 KB |
| with slabs, the warm-up and the pacing rule, on a starved host | 13.2 | 97% | 48 (46) | 10 (10) | 10 (11) | 10 (10) | 56 KB |
| e98376e, with 2 CPU-seconds lost | 6.2 | 18% | 53 (51) | 8 (6) | 9 (8) | 10 (12) | 42 KB |

In the last run, syncs had 5 (5), and no single stall explained 14 (18). It had no fetch, 100 collections of up to 13 ms, and 7,158 syncs of 2 to 22 ms. Its p99 was 19.2 ms, and its worst second 44.3.
A request took 1,034 µs of the nodes' CPU: 865 on event loops, 120 on log threads and 26 in C2. The largest stages were:

| for each request | transport | store | netty | storage | commit | replication | access | value | transaction | execution |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| CPU, µs, of 895 in Java | 229 | 130 | 119 | 92 | 51 | 42 | 35 | 35 | 30 | 23 |
| allocation, KB | 1.3 | 10.6 | < 0.9 | < 0.9 | 4.1 | 3.9 | 3.9 | 3.0 | 5.4 | 2.1 |

No cause exceeds chance by more than 4 points, which collections did. The "busy loop" share was misread at first as the cause, and sent the work toward loop steps.
One run on a tmpfs, with 6 to 9 ms in every second, said more than either profile: [the shared disk sets the tail](pacing.md#the-tail-is-the-disk). It should have been the first experiment.

## After Linux AIO and the cheaper event
Blaming the device was wrong too: [the log thread waited for a core](log-io.md) between a sync's three operations. With that fixed, and with [a cheaper event](event-cost.md), the main job's worst second
was 9.6, 22.4 and 52.3 ms at a steal of 0, 2.7 and 4.1 cores. Single runs on a quiet machine had 42 under `scatter` (14 in a typical second), 21 on the real shape, 23 on that under `scatter`, 31 in a step and
13 after a slow hot leader. These were not alternated with 7e05279. Only the last meets its target.

With `--attribute`, a typical second had 9 to 10 ms, and 6% of the requests took over 8 ms: 23 (18) by core waits, 19 (16) by syncs, 10 (6) by compilation and 4 (2) by collections. The worst second, of 34 ms, was one sync of 35 ms on one node.

## Open
- A single slow sync still delays its shards' events. Whether that node's own log was needed for the majority was not examined.
- The loops use 16 cores at 20,000/s, two fifths of it in the transport, and their waits for a core set the typical second.
- Cache warming on hundreds of nodes. Each census is sent twice, probably because a first census from a node counts as its restart.
- On 8 cores, 100 small nodes passed the checker at 200 requests/s. 200 started in 100 s, and their import missed its deadline. The release was not tried there.
