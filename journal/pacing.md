# One pacing rule, and the log's I/O

## Problem
Five delays paced a node, and two were options that only `cluster start` set, from 16 nodes on. A node on its own machine got none. The tick followed the
request rate, a completed sync waited for the next tick, and the pause after a sync followed its whole duration, even on an idle disk.

## What the prototypes said
The message skeleton (prototyped, in `journal/prototypes/wire` at 61bcef0) reached a p50 of 3.3 ms and a worst second of 6.6 ms on 40 processes, with a 0.55 ms tick, syncs 1.4 ms apart
through Linux AIO, and 100 µs of synthetic work. Between machines, a tick that follows the request rate cost 15 ms of p99, and a machine afforded about 10,000 packets a second.
UDP, io_uring, Unix sockets and shared memory saved at most 15 µs an event.

## Method
Separate runs differed more than the variants did, so the nodes of one run switched variant together every 5 s (`journal/prototypes/pacing` at 61bcef0). 40 nodes, 20,000 requests/s, 32 virtual cores and
one virtual disk. Each row is the median of 6 to 8 seconds. **These histories were not checked.** Each sweep had another host, so compare within a sweep only.

| sweep 1: tick, µs | sync ends the sleep | direct I/O | sync pause | p50, ms | p99, ms | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 860 (as 7e05279) | no | no | 100% | 8.7 | 22.5 | 16.5 |
| none | | no | none | 8.9 | 34.3 | 21.7 |
| none | | yes | none | 7.5 | 34.8 | 22.0 |
| none | | no | 100% | 8.0 | 24.5 | 20.9 |
| none | | yes | 100% | 7.2 | 29.3 | 20.9 |
| none | | yes | 200% | 6.7 | 22.9 | 20.1 |
| none | | yes | 2 ms from start to start | 6.1 | 29.9 | 20.9 |
| 300 | yes | yes | 100% | 6.2 | 21.8 | 20.0 |
| 550 | yes | yes | 100% | 7.0 | 22.2 | 19.5 |
| 550 | no | yes | 100% | 7.2 | 29.9 | 18.5 |
| 60 a write; 120 a write | yes | yes | 100% | 6.6; 7.2 | 30.3; 24.6 | 20.5; 20.0 |

By itself, direct I/O gains 0.8 to 1.4 ms of p50, ending the sleep 0.2 ms, and a short tick about 1 ms. Together they gain 2.5 ms, for 3.5 cores. **None of them moves the tail.**

| sweep 2: 300 µs, direct I/O, 150% | p50 | p99 | cores |
| --- | --- | --- | --- |
| the old pacing, for reference | 8.5 | 24.1 | 15.9 |
| nothing else | 6.3 | 17.8 | 19.5 |
| a 100 µs scheduler slice for the log thread | 7.0 | 15.1 | 19.1 |
| and loops confined to groups of 8 cores; of 4 | 5.9; 6.2 | 83; 152 | 18.6; 19.0 |
| and 32 loops pinned to a core each | 5.9 | 14.1 | 17.7 |
| and a tick of 600; of 1,000 | 7.0; 7.6 | 15.7; 24.7 | 18.5; 17.0 |

The loops wait 4.5 to 5.8 core-seconds a second for a core while a third of the cores are idle, so slices and pinning looked promising. A third sweep did not confirm them: 23.6 ms with the
slice and 15.9 with pinning, against 16.4 to 18.2. Both need Linux calls, so neither was built.

## The rule
- An iteration that writes lasts at least 75 µs for each write, and at least four times the loop's mean oversleep, up to 6 ms. The first bounds packets, and the second lengthens the tick
  when cores are scarce. A task from another thread ends the sleep. [Higher rates changed both.](transport-cost.md#the-pacer-did-not-keep-its-budget)
- The pause after a sync is twice the mean sync time above its minimum, which is the time in the device's queue. The log thread measures it, so a busy loop does not count as a slow disk.

The third sweep varied the gains: 0, 1, 2 and 4 for the oversleep, 40 and 75 µs a write, and 1, 1.5 and 2 for the sync. All gave a p50 of 6.5 to 7.3 ms and a p99 of 16.4 to 18.2. The higher gains were kept for
higher rates and more nodes, by argument. On a starved host, where syncs take 2 ms, p50 is 14 ms, as it was with the old pacing.
The delays of messages that nobody waits for (3 and 80 ms) remain.

Linux AIO would save the log thread's two wake-ups. It was not tried, since the tail is elsewhere.

## The tail is the disk
A later trace showed that it is [the way of syncing, and not the device](log-io.md).

| 15 s runs, unchecked, the first three on one host | p99 of requests outside the hot department, ms | p99 by second |
| --- | --- | --- |
| defaults | 18.8 | 15 to 30 |
| 112 MiB of each log filled with zeros in advance, and C2's speculation on | 15.8 | 11 to 25 |
| **the data directories on a tmpfs**, and a 48 MiB young generation | **7.4** | **6 to 9** |
| another host: defaults; a 1,200 MiB young generation | 16.8; 19.8 | 13 to 32; 14 to 29 |

Wrong guesses, in order: pacing; the hot leader's loop, which is 62% busy and adds 1 ms; collections, whose median is 4.5 ms but which reach under 1% of the requests. A large young generation
made each node's one pause 27 ms.

The device has one queue and no forced unit access, and completes about 4,000 flushes a second for all 40 nodes. Direct I/O also created a fault: the scrubber read the log through the page cache,
which no longer held it, and the device's read-ahead is 8 MiB. It now reads directly. That gain was not measured by itself, because the host was starved in that run. There, 386 syncs took over 8 ms,
against 97 with the logs filled in advance, and 697 with no scrub, snapshot or zero fill at all, when steal was highest. So the host sets much of the tail.

Not built: filling the log's whole working size while idle. It may gain 3 ms of p99 in the first minute, and costs 100 MiB on each of hundreds of nodes.
