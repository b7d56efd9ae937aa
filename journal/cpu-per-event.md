# CPU per event in the main job

## Problem
At 200,000 events/s, 32 cores allow 160 µs per event. Forty nodes used about 900 µs at 20,000/s, and collapsed
at 70,000/s. The profile was flat: 40 JVMs share one 32 MiB L3 cache, and code runs cache-cold after each wake-up.

## Method
Each run started 40 nodes on a 32-core virtual machine that ran nothing else, imported the full catalog, and replayed
one `opening` trace, retimed into steps of 3 s at rising rates. CPU time is per thread, from `/proc`. Latency ranges
are over the seconds of a step.

**Each configuration ran once, and those histories were not checked, so no figure here is a sustained rate.** Separate runs
of the changed code on six nodes passed the checker in both placements. The host delayed the virtual CPUs by 1 to 713
CPU-seconds per run, shown below as *steal*. Two runs with a steal over 400 had a p99 of 88 to 313 ms at 20,000/s and
collapsed by 60,000/s; they are left out of the tables.

## 1. Cache misses of runs, and of the processor
Each of 40 nodes missed each of 39,000 sections and courses once, at two round trips and a repeated run each. That
warm-up outlasts a 30 s run. These changes were measured together, so only the fetch and run counts belong to the first alone:

- Once two nodes have fetched a context, its shard adds it to the answers to other nodes' fetches (`ReadAhead`).
- A cached home copy replaces the cached directory entry.
- Pages are bare arrays under a B+ tree that compares words, in place of objects in a `TreeMap`.
- Prepare and decision records, which live for milliseconds, are hashed instead of packed into pages.
- The generator sends in larger batches and inlines less, and a paced loop sleeps even if tasks are queued.

| | before (steal 140) | after (steal 84) |
| --- | --- | --- |
| fetches for 2.1 million events | 1,621,000 | 276,000 |
| runs | 2,899,000 | 2,207,000 |
| p99 at 20,000/s with no batching delay, ms | 70–95 | 24–28 |
| p99 at 70,000/s with a delay of 2 ms, ms | 1,289–8,094 | 50–59 |
| user time of the loops at 40,000/s with that delay, µs per event | 286 | 247 |

I expected a large saving of CPU and got 3 to 14% of the loops' user time. A faster loop runs more and smaller iterations.

Dropping the directory entry introduced a bug: an event that created an existing id got two corrections, of which the
second erased the first, and it planned again until its deadline. A corrected header now restores the entry.

## 2. Wake-ups and syncs
With a fixed delay, at 40,000/s, in one run:

| batching delay | loops' system time, µs per event | log threads | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 0 | 147 | 66 | 14–21 | 47–95 |
| 1 ms | 120 | 67 | 15–16 | 32–50 |
| 2 ms | 89 | 62 | 18–20 | 36–38 |

A sync pause of 100% cut the syncs of a run by 35% and the log threads' time by 11 to 36%, at no visible cost in latency.
One shard per node instead of two changed the loops' time by 6% or less, and lowered no latency, so the default stays.

The delay now grows with a node's message rate, up to the configured maximum. p50 / p99 in ms, with the balancer off:

| maximum delay, sync pause | steal | 20,000/s, warm | 40,000/s | 60,000/s | 70,000/s |
| --- | --- | --- | --- | --- | --- |
| 0, 0% | 3 | 8 / 20–25 | 14 / 45–52 | 26 / 106–232 | 45 / 192–318 |
| 1 ms, 100% (chosen) | 50 | 11 / 24–34 | 13 / 26–48 | 16 / 39–46 | 21 / 125–366 |
| 2 ms, 100%, trap limits of 0 | 3 | 12 / 26–54 | 16 / 34–62 | 21 / 48–126 | 25 / 65–107 |
| `scatter`: 2 ms, 100%, balancer on | 1 | 17 / 33 | 23 / 42–62 | 29 / 46–51 | |

In the first and third of these runs one node had exited by the end, for a reason that was not recorded.
`cluster start` applies the chosen values from 16 nodes on; that threshold is a guess. `tenure node` keeps 0 and 0%,
since it normally has its own cores and disk.

## 3. Young collections on the hot leader
In each collapse the busiest loop fell from 80% of a core to 50%. Every young collection copies the grants in flight,
so a backlog makes collections longer, which enlarges the backlog. At 80,000/s the busiest collector thread ran 35% of the
time. With 192 MiB instead of 48 and two threads it ran 6%, and the run's refusals fell from 152,000 to 36,000.
The young generation may now take a quarter of the heap. The largest node's peak memory stayed below 600 MiB.

## 4. The import
Creating students was bound by latency: 4,096 requests in flight instead of 1,024 cut that phase from 6.1 to 3.5 s.
Doubling the membership batches in flight gained nothing. The import went from 30 s to 16–19 s, and took 23 and 32 s in the
two runs with high steal.

## 5. The first second
In the first 3 s of a step to 20,000/s, the compilers used 2 to 7 cores. p99 in the first second was 558 ms before these
changes, and 63 to 88 ms in the four runs of the table above. Those runs also include changes to the waiting policy, and the
cause of the gain was not isolated. Compiler options were tried before them, against 359 and 402 ms, and none was kept:

| option | first second, ms | cost |
| --- | --- | --- |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 129 | 8 to 16% more user time at 60,000/s |
| the same with lower C2 thresholds | 133 | the same |
| C1 only | 90 | about 50% more user time; collapses at 60,000/s |

After these five steps an event took 385 µs at 60,000/s: 237 in the loops' user code, 84 in their system calls, 31 in the log
threads, 14 in the generator, 13 in the compilers and 6 elsewhere. The sustained rate was 50,000/s.

## 6. What the hardware charges
The next experiments used 25 nodes on 20 cores while other work ran on the remaining 12, so 25,000/s there corresponds to 40,000/s on
the whole machine. They are single runs too. Microbenchmarks explained the flat profile:

| operation | cost on this virtual machine |
| --- | --- |
| a load that misses the 1 MiB L2 cache | 235 to 260 ns; 350 to 600 ns in a working set of 64 to 256 MB |
| the first touch of a page | 3 to 22 µs |
| a buffered write and sync, in CPU time | 110 µs; 80 µs with direct I/O, which was not adopted |

An event allocates 35 KB, so 30 events replace a core's L2 cache. On an ordinary node the kernel and Netty took 45% of the
loop, and look-ups in stores and caches 20%. On the hot leader look-ups took 35%, and each event that it took part in cost 37 µs.

A look-up followed four or five pointers. Contexts are now in an open-addressing table, a cached context is one object instead of nine, and
the pages of a prepare or a log entry are prefetched together. The noise of the machine hid what that gained: the hot leader measured 35 µs afterwards.
Applying a follower's entries in batches of 32 KiB gave 370 to 358 µs in one pair of steps.

## 7. Batching delay against latency

| 25 nodes, 25,000/s | loop µs per event | note |
| --- | --- | --- |
| the delay of step 2 | 460 to 510 | p50 17 ms |
| a delay of 6 ms | 336 | p50 48 ms |
| requests held, and released every 8 to 16 ms on all nodes at once | 413 to 430 | planning fell from 100 to 43 µs, as its code stayed in the cache |
| loops pinned to cores | 419 | p50 10 ms without a delay. Not adopted: a node does not know what else runs |
| idle cores kept spinning by another process | 367 | waking a halted virtual CPU is that expensive |

Holding requests looked like the best trade, and gained nothing on 40 nodes once [one round](parallel-commit.md) had replaced two: 284 to 294 µs against
299 to 320 at 60,000/s, with a worse p50. Holding commit messages too gained nothing either. Neither was kept.

In the quietest run on 40 nodes at 60,000/s:

| fixed delay | cores in use | hot leader's loop | p50, ms | p99 by second, ms |
| --- | --- | --- | --- | --- |
| 1.5 ms | 22.0 | 82% | 14 | 25 to 49 |
| 3 ms | 18.3 | 76% | 20 | 32 to 106 |
| 4 ms | 15.9 | 67% | 23 | 35 to 37 |

At 20,000/s, delays from 0 to 0.8 ms all gave a p50 of 7 to 9 ms. The old rule scaled the delay with a node's messages, so the hot leader always had the
longest, and no maximum suited both rates. It now follows the node's requests. On the slower machine B, a maximum of 4 ms gave a p99 of 59 to 169 ms by second at 65,000/s, and
6.5 ms gave 42 to 68, because the loops waited for a core 2 to 4% of the time instead of 10 to 17%. At 20,000/s they were equal. The maximum is 6 ms, which
makes 0.9 ms at 20,000/s.

[The roofline](roofline.md) has the distance that remains.
