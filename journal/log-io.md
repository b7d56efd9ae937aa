# Log syncs through Linux AIO

## Problem
The main job's worst second had a p99 of 30 to 60 ms, and 6 to 9 ms on a tmpfs, so [pacing](pacing.md#the-tail-is-the-disk) blamed the shared disk. Yet the message skeleton reached
6.6 ms with real syncs on the same kind of disk. All figures are from 32 virtual cores, one virtio disk with one queue, and ext4 without a journal.

## The device is not the tail
Forty threads of a C program wrote 1,200 bytes each 2.5 ms with `O_DIRECT` and `O_DSYNC`, on a machine whose load average rose from 3 to 11. Single 3 s runs, with steal below 0.15 cores:

| variant | syncs/s | flushes/s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| one writer | 391 | 391 | 0.23 | 0.38 |
| 40 writers, at the start and at the end of the series | 15,700; 15,500 | 6,700; 5,200 | 0.52; 0.68 | 1.3; 2.4 |
| frames padded to blocks | 15,700 | 6,800 | 0.52 | 1.3 |
| `fdatasync` in place of `O_DSYNC` | 15,700 | 6,700 | 0.52 | 1.7 |
| a write each 5 ms; each 1.4 ms | 7,900; 26,200 | 6,000; 2,800 | 0.45; 1.04 | 1.0; 2.4 |
| beside 20 MB/s of zero fill, in four styles | 15,500 | 2,900 to 5,900 | 0.59 to 1.11 | 2.4 to 3.5 |

So 4,000 flushes a second is no limit: the kernel merges flushes, and a longer queue has fewer. A trace of the block layer during the main job, on a machine that also ran builds, gave:

| step | count in 6 s | p50, ms | p99, ms | max, ms |
| --- | --- | --- | --- | --- |
| data write, in the device | 48,546 | 0.13 | 0.86 | 2.3 |
| inode write, in the device | 36,783 | 0.12 | 0.67 | 2.4 |
| flush, in the device | 27,948 | 0.08 | 0.56 | 2.4 |
| **from the data write's completion until the log thread starts the next step** | 36,363 | 0.06 | **1.48** | **11.6** |
| the whole `pwrite` | 51,189 | 0.82 | 4.46 | 18.6 |

A synced write is three device operations in sequence, because this file system also writes the inode whenever the modification time has changed. The log thread starts each one, so with the handoff from the loop it
wakes four times for a sync, and each time queues behind the loops. The log threads used 2 cores and waited 4 to 5 core-seconds a second for one. The skeleton used AIO, where a kernel worker
chains the operations. That worker is outside the nodes' scheduling group, which is probably why it runs so much sooner.

## Options
The nodes of one run switched variant together every 3 s (`journal/prototypes/log-io` at ce58e72). A row has the median p50 and p99 of 6 to 16 seconds. Builds took several cores of the same machine,
so the cluster ran at a higher priority. Steal was below 0.1 cores. **These histories were not checked**, and only rows of one sweep are comparable.

| sweep A, 16 seconds each; syncs start at least 1.4 ms apart, except in the first row | p50, ms | p99, ms | log threads, cores | their wait for a core |
| --- | --- | --- | --- | --- |
| `pwrite`, and a pause of twice the queue time (before) | 6.8 | 19 | 2.3 | 4.1 |
| `pwrite` | 6.5 | 20 | 2.6 | 4.7 |
| **the log thread submits through AIO, and waits** | 6.3 | 12 | 2.1 | 3.3 |
| the same with a pause of once the queue time (**built**) | 6.5 | 12 | 2.0 | 3.4 |
| the loop submits, and a thread waits | 6.2 | 12 | 1.0 | 1.7 |
| the log thread submits, and the completion wakes the loop | 5.8 | 11 | 1.3 | 1.8 |
| the loop submits, and finds the completion in its next iteration | 5.7 | 11 | 0 | 0 |
| the loop submits, and the completion wakes it (the skeleton) | 5.5 | 10 | 0 | 0 |

| other sweeps | p50, ms | p99, ms |
| --- | --- | --- |
| B: before; with no log write at all | 8.1; 5.3 | 18; 12 |
| B: the log thread under `SCHED_FIFO`; with a 100 µs slice; with no pause | 8.4; 8.0; 7.8 | 21; 19; 23 |
| C: before; without the scrubber; with no log write at all | 7.8; 8.2; 4.6 | 23; 22; 9 |
| C: the skeleton's way, in a preallocated log | 6.1 | 13.5 |
| C: the same beside 50 MB/s of zero fill; of direct zero fill in steps of 64 KiB | 6.8; 6.6 | 15; 15 |
| D: the skeleton's way with a pause of 0, 1 and 2 times the queue time | 6.0; 6.5; 6.8 | 13.5; 14; 15 |
| D: a tick of 8, 4 (before) and 1 times the wait for a core; the last with 40 µs a write, and 0.8 more cores | 8.2; 6.4; 5.3 | 16; 13.5; 12.5 |

## Decision
- **AIO on the log thread**, with `pwrite` on other systems. By itself it gains about 7 ms of p99 and 0.2 ms of p50. Submitting from the loop would gain 2 ms more and save 1.3 cores, but `io_submit` can block: on a frozen file system, a full
  queue or a journal commit. A stalled disk would then stop the loop, which must report the stall and hand over its shards.
- **An idle log preallocates** up to its size limit, and at most four times its live frames, so hundreds of small nodes stay small. Zero fill under load costs about 0.7 ms of p50 and 1.5 ms of p99. A log that never
  idles, or outgrows that factor, still pays it until it first recycles a segment.
- **The pause is once the queue time**, for 0.3 ms of p50, which is near the noise. No pause is faster still, but takes the device from 46,000 to 67,000 operations a second, about all that it can do.

## Result
`opening`, 40 nodes, alternating on a machine that ran nothing else. Every history passed the checker, and nothing was refused. "Lost" is the CPU-seconds that the virtual cores waited for the host. Times are in ms.

| commit | lost | mean sync | p50 | p99 | worst second |
| --- | --- | --- | --- | --- | --- |
| c5b711d, before | 163, 9, 77 | 1.13, 1.03, 1.34 | 7.1, 6.1, 8.1 | 25.7, 17.2, 19.4 | 54.9, 59.1, 35.3 |
| 6647466, all three changes | 25, 6, 58 | 1.02, 0.85, 1.12 | 6.5, 5.1, 6.5 | 15.1, 9.9, 18.8 | 19.2, 11.2, 33.6 |

The host favoured the new commit in every pair, so the second pair, in which both were quiet, is the best evidence. **The target of 8 ms is not met.** With no log write at all, the median second had 9 to 12 ms on the busy machine:
the loops use 15.5 cores, and wait 7 core-seconds a second for one.

## The fourth second of load
At 6647466, that second had a p99 of 21 to 50 ms, and the leader balancer was suspected, since its first handovers fall there. 329ad35, which also has less garbage and a cheaper load generator,
alternated with and without the balancer, for 5 s of warm-up and 5 s of load. Every history passed the checker.

| balancer | lost | handovers | first second | fourth second | p50 | p99 | worst second after the warm-up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| on | 6, 2, 2 | 4, 2, 2 | 15, 19, 14 | 14, 13, 14 | 5.1, 5.1, 4.6 | 11.0, 9.9, 9.3 | 13.8, 10.6, 10.1 |
| off | 5, 5, 1 | 0 | 13, 14, 14 | 17, 13, 15 | 5.1, 5.0, 4.6 | 9.2, 9.4, 8.9 | 10.5, 9.9, 10.2 |

The large outlier did not recur, and the balancer does not cause the rest. In all six runs, the requests from 3.15 to 3.25 s after the onset were among the slowest, with a p50 of 7 to 11 ms and mostly
without a collection. The runs share one trace, so that may be its arrivals, or a timer of 3 s that runs cold code. It was not isolated.

## Wrong guesses
- The leader balancer, for the fourth second.
- The device, its flush rate, padding and `O_DSYNC`: see the first table. The scrubber costs nothing measurable.
- A higher priority for the log thread. Under `SCHED_FIFO` its wait fell to 0.2 core-seconds a second, the loops' rose by 2, and the tail got worse. So that wait does not explain the whole gain of AIO.
- Smaller, direct steps of zero fill, which cost as much as the large ones.
- Pinning the loops to cores, which gave single seconds of 30 to 860 ms beside other work.

## Not tried
- Waking the loop from the kernel, with the submission left on the log thread, was measured but not built: 0.5 ms of p50 and 1 ms of p99, for a Linux-only sleep in the loop's pacer.
- A prompt sync on only two replicas. Each node leads some shard, so it would sync as often, and a commit could no longer take the faster two of three.
- Snapshot writes and deletions were not measured by themselves. Neither was `scatter`.
