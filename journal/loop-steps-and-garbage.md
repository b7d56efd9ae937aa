# Long steps on a loop, and garbage per event

## Problem
On 40 nodes at 20,000 requests/s, the attribution blamed a busy loop for 43% of the slow requests and collections for 13%.
A request allocated 58 KB. The goals were no periodic step over 0.5 ms, and half the allocation outside the store.
The first is met for replication but not for placement. **The second is missed: the allocation outside the store fell by about 30%.**

## Method
The full catalog, and the `opening` requests of every fifth student: 4,000/s on 6 or 5 nodes. A private copy of the loop recorded
each task that used over 0.4 ms of thread CPU time, and Flight Recorder sampled allocation and CPU. Figures are for 20 s.
Each configuration ran once, and every history passed the checker. The load average was 35 to 160 on 32 cores, so no latency is reported.
CPU time per event varied by 30% between runs, and is compared only with that of the application's run in the same profile.

Two mistakes cost a run each. Keeping every fifth *request* made 27% of them rejections. And on a busy machine the built-in warm-up
was still running after 110 s, in the same processes, so its threads had to be left out.

## Long steps

| step | before | after |
| --- | --- | --- |
| a snapshot chunk | 64 KiB: 1,078 steps over 0.4 ms, median 0.79 ms | 16 KiB: 199 such steps, median 0.44 ms; 5 to 12 on a quieter machine |
| a follower's apply | 32 KiB, inside the message handler. As a task of its own: 1,155 steps over 0.4 ms | 4 KiB: 48 to 243 such steps |

Both run after the iteration's flush (`Scheduler.runAfterFlush`), so a reply or a log frame that is ready leaves first. A timer of zero would
not do, since it runs before the flush, and a longer one costs a wake-up.

- **Small batches cost CPU.** Applying took 21 µs per request with 32 KiB, and 29 to 34 µs with 4 or 8 KiB, of about 470 in all loops.
  Applying 8 KiB inside the handler was no cheaper, so the size is the cause. The shorter step was preferred to those 2%.
- **A chunk grows to 64 KiB** as the log fills, before the interval shrinks. A paced loop could not keep a shorter interval, and the log would outgrow its snapshots.
- **Rows are copied from their slab.** On a million rows that took 5.4 to 6.8 ns per byte instead of 9.6, and allocated 1.5 bytes per byte instead of 10.7.
  Prefetching each group of rows first made it slower: 6.3 to 7.3 ns.

These remain:

| step | CPU time | frequency |
| --- | --- | --- |
| the controller's sweep | 0.7 to 0.9 ms on 5 nodes; 1.7 to 3.2 ms on 40 | one node; every 4 s on 40 nodes |
| the replication tick | 0.4 to 0.7 ms, and 3.4 ms at most; the cause was not found | 4 to 71 of 1,000 ticks |
| the health tick | 0.5 ms | up to 4% of the ticks |
| a snapshot transfer | four chunks of 64 KiB at its start; not measured | only while a replica is rebuilt |

Outcome compaction and the growth of tables never showed. No run was long enough for outcomes to expire. The directory monitor has its own thread.
Nearly all long steps are ordinary input: a loop handles everything that has arrived before it flushes. There were 9,000 to 23,000 of those
on the busy machine, and 367 in the one run on a quiet one.

## Garbage

| bytes per request | nodes | total | run | participant's prepare | followers' apply | snapshots |
| --- | --- | --- | --- | --- | --- | --- |
| 7e05279 | 6 | 59,700 | 17,100 | 6,100 | 6,200 | 5,400 |
| with the correctness fixes and slabs | 6 | 65,600 | 18,000 | 6,400 | 6,000 | 7,500 |
| rows copied from slabs; one array of zeros for new segments | 6 | 56,700 | 17,600 | 6,100 | 5,500 | 1,900 |
| no collections for a sole holder; reused encoding buffers and digests; keys decoded in place | 6 | 45,400 | 16,600 | 4,500 | 3,700 | 1,000 |
| the same, with other changes of that hour | 5 | 43,500 | 16,400 | 3,900 | 3,500 | |
| loops by index | 5 | 42,500 | 16,300 | 4,000 | 4,000 | |
| one buffer for the scrubber | 5 | 41,400 | 16,000 | 3,900 | 3,700 | 1,600 |

The totals include however many snapshots fell into the run, so the last two gains are near the noise. The correctness fixes added about 5% to a run
and to a prepare. No change of the CPU time per event was measurable.

I guessed that the node's limited inlining defeats escape analysis. With the JVM's default inlining a request allocated 4% less,
and compilation took 2.6 times as long, so the options stay.

What remains has no site above 3 KB: copies of keys and values out of slabs, entries and messages, and an object for each unit at each step.
Halving it needs a flat footprint that is encoded once.

## Young collections
A pause copied 2 MB. Half of that reaches the old generation, and a histogram showed it to be new slabs: the data that the events add.
Roots and copying took 2.4 ms of all workers' time together, and the serial phases about 1 ms. The shortest pause was 3.1 ms and the median 6 to 7;
the time beyond the work is probably spent waiting for cores. One worker instead of four was worse, with a median of 9.7 ms on a machine that was also busier.
So less garbage makes pauses rarer, and no shorter.

## The hot leader
In one starved run on 40 nodes at 8,000/s, the busiest loop spent 22% of its time on prepares, 12% on commits, about 20% on coordinating its own events,
and 27% in socket writes and Netty. No method of the project had over 5%.
