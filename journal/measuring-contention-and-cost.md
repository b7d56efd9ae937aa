# Measuring the work on contention and cost

[Performance](../docs/performance.md) has the latest run of each load. This entry has the runs that led there, and what went wrong in measuring.
All are on one virtual machine with 32 cores, over loopback. Times are in ms. A figure is a single run unless several are listed.

## The problem

The manual showed a p99 of 44 ms for `administration` and 24 ms for `general_education`. Both came from single runs of 8 s, of unfinished commits.
Three checked runs of 15 s of the finished commit gave 51 to 53 ms, and one gave 39 ms. Saturation, reads and the marketplace could not be measured with the project's tools at all.

## Decisions

- **Saturation is an option of `replay`**, a bound on the requests in flight, so its history is checked like any other. It adds one semaphore to the load generator.
  The saturation figures here predate it. They come from a throwaway driver with the same bound, which recorded no history.
- **The marketplace is compiled by its own script.** As a package of the Maven module it had about 70 findings of NullAway and Error Prone, and a checker of 881 formatted lines.
  A process test runs it, so it cannot break unnoticed. The port is still to do.
- **Many loads once, not few loads three times.** A checked run on 40 nodes takes 90 to 110 s, of which 55 to 70 s are the start and the import.
  Single runs found the failures below. They cannot show a gain under about a third: only the counters can.

## Latency, step by step

40 nodes at 20,000 requests/s. A cell has p99, then any refusals after and in the warm-up. Syncs took 0.7 to 1.2 ms, and steal was at most 0.7, unless given. *u* is unchecked.

| load | f9df0303 and 2bf353c8, which have the same source | 30c12305 or b9d3d69d | a63f1ec2, with reused runs | 5be18db9 or b30be010 |
| --- | --- | --- | --- | --- |
| `opening` | 15.4, 13.0, 12.3 | 26 *u*, steal 3.2 | | 12.2 |
| `administration` | 51, 53, 53; 38,821 refused *u*, steal 7.2 | | 41 *u* | 63, steal 3.6 |
| the same without its audits | 26 *u* | | | |
| `administration`, `scatter` | 97, 0 + 8,046 | 99 *u* | | |
| `last_seats` | 85, 106, 75, with 4,822 and 3,414 in two warm-ups | 84, 0 + 2,162 *u*; 6,719 + 8,555 *u*, steal 4.0 | 54 *u* | 36 |
| `last_seats`, `scatter` | 25,634 + 19,787 | | | |
| `general_education` | 39 | | | 31, 0 + 705 |
| `student_scripts` | 16 | | | **24** |
| `batch_jobs` | 272 | | | 308, steal 1.9 |
| `cohort_bursts` | 2,732 + 0 | | 3,428 + 0 *u* | |

- The worst second of `opening` was 22.2, 14.0 and 12.4 at 174a0edb, alternating with 17.2, 22.1 and 15.7 at f9df0303. One later pair gave 24.4 against 13.5 at 5be18db9, and 1,019 against 874 µs of CPU for a request.
- **Carried grants by themselves**, under `last_seats` for 8 s on a draft: 9,107 refused with them off (*u*). With them on, none after the warm-up, at a p99 of 159 (3,390 refused in the warm-up) and of 86 (*u*).
- **`student_scripts` got worse**: hand-downs rose from 1,203 in 12 s to 20,000 in 20 s. b30be010 addresses that.
- Publishing a message in every event, with one subscriber, raised p99 from 26 to 39 and CPU from 867 to 1,041 µs (*u*, steal about 3).
- A report over all 400,000 students beside `opening` was refused 7 times of 7, at its deadline of 6 s. Warm code did not help.
- `cohort_bursts` and `batch_jobs` did not improve. In `cohort_bursts`, 142,000 plans were stale among 218,000 requests.

## The marketplace

40 nodes, checked. The share refused includes the warm-up.

| code | load | refused | p99 | runs and fetches for a started request | steal |
| --- | --- | --- | --- | --- | --- |
| 2bf353c8 | `steady`, 10,000/s, 8 s | 54% | 1,918 | 4.3, 4.5 | 0.5 |
| 2bf353c8 | `flash_sale`, 10,000/s, 9 s | 50% | 2,479 | 4.7, 4.8 | 0.1 |
| 30c12305, with gathering | the same, 8 s | 55% | 2,212 | 4.4, 4.3 | 0 |
| a draft of dd68106d | the same | 47% | 1,698 | 3.9, 3.6 | 0.1 |
| 369612ac | `steady`, 5,000/s, 20 s | 17% | 805 | 3.0, 2.4 | 8.4 |
| a draft of 39c4b9a8, with fewer fetches | the same | 3% | 61 | 2.1, 1.4 | 2.0 |
| the same | `steady`, 10,000/s, 30 s | 16% | 771 | 1.9, 1.1 | 0 |

In every run one loop was 72 to 97% busy, and the next at most 57%. Runs of 8 s overstate the collapse, because a fresh cluster needs about 10 s to settle:
the last row refused over 6,000 requests in its third second, and about 850 a second once settled.

## Saturation

3 nodes of 10 loops, 3,000 requests in flight, *u*.

| load | code | requests/s | user + kernel µs for a request | busiest loop |
| --- | --- | --- | --- | --- |
| `opening` | 38933165 | 118,000 | 148 + 35 | 97% |
| | b9d3d69d | 128,000 | 142 + 38 | 98% |
| | a draft of spreading, off and on | 120,000; 142,000 | 148 + 40; 146 + 32 | 98%; 93% |
| | 369612ac, before and after it spread | 119,000; 131,000 | 148 + 43; 141 + 37 | 96%; 94% |
| 80% on one department, steal 3.1 | 38933165 | 59,000 | 160 + 64 | 97% |
| even traffic, 3,000 and 8,000 in flight | 30c12305 | 153,000; 170,000 | 133 + 30; 134 + 21 | 94%; 91% |
| 80% reads, without and with local reads | a0a77387 | 189,000; 252,000 | 66 + 33; 53 + 22 | 94%; 95% |

**What is left.** Even traffic leaves 4 of 32 cores idle at 170,000/s, so 200,000/s needs a cheaper event, and not only a cooler shard. The profile of 38933165 is flat.
Of all loops' time, planning and running take 34%, socket writes 10%, followers 9% and prepares 6%, and no method outside the transport has more than 2.3% of its own.
On the hot loop, prepares take 30%, applying effects 24% and its own events 12%.

A step from idle to 100,000/s refused 1,458, 2,941 and 23,815 requests in three runs of different commits, all in the first 3 s.
At 80,000/s, 339 snapshots in 26 s caused no slow second: p99 was 22.5 with them and 19.4 without.

## Wrong guesses

- Steal was expected to shift latency, and not outcomes. At a steal of 7 to 8, `administration` and `last_seats` refused 14 and 18% with no loop over 68% busy.
- Interleaved windows of 3 s on one cluster were expected to cancel steal. It changed from 0.4 to over 6 cores within a minute, and six pacing variants could not be ranked by latency.

## Figures of earlier commits

Runs of 30 s, of commits before 174a0edb. Most of these loads have not been run since.

### The worst second

At 20,000 requests/s. The first row is of commit 319b009. The other Tenure rows, and the sections below, predate the [latest fixes](cost-of-fixes.md). The peers ran on another machine of that kind.

| load | p99 in the worst second | p99 | p50 | mean sync | steal |
| --- | --- | --- | --- | --- | --- |
| **`opening`** | **46, 27, 16** | 31, 23, 12 | 14.0, 11.5, 6.0 | 1.8, 1.6, 1.0 | 2.9, 1.2, 0.2 |
| on 3 nodes | 10 | 8.5 | 4.0 | 0.8 | 2.4 |
| confined to 16 cores | 39 | 30 | 15.8 | 0.7 | 0 |
| under `scatter` | 42 | 14 | 7.4 | 0.7 | 0 |
| for 10 s, as a step from an idle cluster with no warm-up | 31 | 13 | 5.1 | 0.7 | 0 |
| `real-shape` | 21 | 13 | 6.3 | 0.9 | 0.1 |
| `real-shape` under `scatter` | 23 | 19 | 10.3 | 1.0 | 0 |
| Tarantool, `opening` | 11, 8, 11 | 5, 4, 6 | 2.4, 2.1, 2.6 | | 0.4 to 1.5 |
| PostgreSQL `tuned`, 48 connections | 32, 124, 32 | 23, 64, 27 | 3.3, 3.8, 3.4 | | 0.4 to 1.5 |

### The sustained rate

The highest rate that was tried and held p99 within 50 ms, at commit a7293f0, all on one machine. The busiest loop was then 94% busy on 3 nodes, and 70% on 40.

| load | requests/s | p99 | steal | the next rate tried |
| --- | --- | --- | --- | --- |
| **`opening`** | **50,000** | 29, 17 | 2.6, 0 | 60,000: p99 63, at a steal of 5.2 |
| **on 3 nodes** of 8 loops | **90,000** | 27 | 1.9 | 115,000: 3% refused |
| under `scatter` | 40,000 | 38 | 2.7 | none |
| `real-shape` | 40,000 | 17 | 0 | none |
| Tarantool | 80,000 | 26 | 0 | 100,000: p99 72 |
| PostgreSQL `tuned`, 48 connections | | | 4.4 | 40,000: p99 3,205 |

At those rates an event takes 150 µs of the nodes' user CPU on 3 nodes, and 270 to 310 µs on 40.

### Faults and long runs

Single runs at 20,000 requests/s. Those marked * are of e98376e or 39e1683, which have a slower data path and log.

| [fault on the hot leader](../benchmarks/README.md#faults-on-the-hot-leader) | slowest request of the first 3 s | p99 after them | worst second after them |
| --- | --- | --- | --- |
| `slow-cpu` | 1,346 | 12 | 13 |
| `packet-loss`, two runs * | 805; 1,452 | 24; 18 | 37; 21 |
| `cut` * | 1,115 | 20 | 24 |
| `cut-outbound` * | 1,140 | 23 | 32 |
| `cut-inbound` * | 1,040 | 23 | 27 |

With one node paused for 5 s at 25,000 requests/s, the slowest request took 557 ms. Another run, at a steal of 5.5, refused 5,545 requests before its pause.

| load | p99 in the worst second | p99 | p50 | mean sync |
| --- | --- | --- | --- | --- |
| `opening` for ten minutes, with 1,627 snapshots * | 111 | 24 | 6.9 | 0.9 |
| `opening` for 15 s on 200 nodes, with 40,000 students and 2,000 requests/s * | 45 | 28 | 10.2 | 1.8 |

From 5 to 10 s after an import, an idle node used 1.6% of a core among 40 nodes, and 8% among 200, at e98376e.
