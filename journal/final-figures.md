# The final figures

[docs/performance.md](../docs/performance.md) has the figures of 7a4e75a7. This entry has the runs that led to them, on 32-core virtual machines. Each series had another host.

## What the series showed

**Short, unchecked runs overstate the sustained rate.** On 3 nodes, `opening`:

| build | load | p99, ms | refused + in the warm-up | steal |
| --- | --- | --- | --- | --- |
| 3b05906e, 10 loops, unchecked | saturation, 6 s | | 148,000/s answered | 0.1 |
| a draft with a larger young generation, unchecked | 135,000/s, 22 s | 47 | 0 | 0.1 |
| the same draft without it, unchecked | 135,000/s, 22 s | 57 | 0 + 2,671 | 0.3 |
| 7a4e75a7, checked, another seed | 135,000/s, 30 s | 838 | 10,798 + 15,811 | 0.7 |

The last row differs in the host, the seed, the recording of a history and the commits between. No run separated these, so a regression is not excluded.
Next, alternate 7a4e75a7 and 3b05906e at 120,000/s on one host, with and without a history, and compare the warm-up.

**A step to 100,000/s with 80% on one department** refused 77,566 requests at 3b05906e (10 loops, steal 0.1), and 63,745 at f8e0c514 (steal 4.2), before moves ran eight at a time.

**`administration` with the busiest node paused for 5 s** refused nothing at 3b05906e with added counters, and at c14bb362 (steal up to 0.1): writes took at most 0.9 s, and audits 1.2 and 1.9 s.
Two drafts that [stopped counting yields](gates-in-a-failover.md) refused 17,847 and 14,635.
7a4e75a7 counts them again, and still refused 2,004 and 8,316, with 100 and 353 gate timeouts against 12 and 16. Its pause came at second 13 or 14 instead of 8 or 9.
So either a commit after c14bb362 is a regression, or the later pause matters. Next, run both commits with the same pause.

**Observing the marketplace disturbs it.** At 10,000/s, p99 rose from under 100 ms to 1.1 s for three seconds when `tenure hot` and `tenure status` ran. Measure without `--output`.
At c14bb362, `flash_sale` at 7,000/s refused nothing, with a p99 of 122 ms.

**A rolling upgrade** from 3b05906e to 36cc4423, its rollback and its finalization, on 3 nodes at 20,000/s for 70 s, refused nothing and passed the checker. The slowest request took 609 ms.

**10,000 watchers** on 40 nodes at 20,000/s, at 87fd6c1e and unchecked: p99 by second was 18, 46 and then 10 to 12 ms, against 10.3 without them.

**Older builds need two changes to the harness**, which these runs had: `TenureRegistration` must omit `--by-events` from the export of 174a0edb, and must not require the time zero that 20ab609 does not print.

**The cost of a request changed little**, so [the profile](where-the-time-goes-on-one-machine.md) still holds. A shorter minimum iteration spends more CPU at 20,000/s: 930 to 972 µs, against 854.

## Runs of earlier commits

The manual showed these before. Unless stated, they are checked runs of 5 + 15 s at 20,000/s on 40 nodes. Times are in ms.

### Latency

| load | commit | p50 | p99 | p99 in the worst second | refused | mean sync | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **`opening`** | c3cd86c3 | 7.1 | 12 | **13** | 0 | 0.8 | 0 |
| `opening`, 9 s, unchecked | c3cd86c3 | 7.0 | 12 | 15 | 0 | 0.7 | 0 |
| `opening` on an overloaded host | 996edaaa | 34, 40, 278 | 79, 78, refused | 115, 91, refused | 0 + 588, 0, 38,807 + 22,827 | 3.3, 4.2, 13 | 9, 11, 19 |
| `opening` | 174a0edb | | | 20, 13, 38 | 0 | | 0.5, 0.2, 2.4 |
| Tarantool, `opening` | | 2.5 | 8.4 | 13 | 0 | | 0.1 |
| PostgreSQL `tuned`, `opening`, three runs of 30 s | | 3.3 to 3.8 | 23 to 64 | 32 to 124 | 0 | | 0.4 to 1.5 |
| `student_scripts` | cb838b2b | | 21 | | 0 | | 0.2 |
| `general_education` | b30be010 | 8.1 | 31 | 48 | 0 + 705 | 1.1 | 0.7 |
| `last_seats`, 10 s, unchecked | 87fd6c1e | 15 | 35 | 40 | 0 | 0.9 | 0.2 |
| `last_seats` | cb838b2b | | 46, 223, 36 | | 0, 0 + 240, 0 | | 0.1, 2.6, 0 |
| `administration`, 10 s, unchecked | 87fd6c1e | 8.5 | 31 | 82 | 0 | 0.8 | 0 |
| `administration` | cb838b2b | | 30, 57, 30 | | 0 | | 0, 1.4, 0 |
| `administration` under `scatter`, 8 s, unchecked | 30c12305 | 18 | 99 | 174 | 0 | 0.8 | 0 |
| `batch_jobs` | b30be010 | 9.7 | 308 | 599 | 0 | 1.3 | 1.9 |
| `cohort_bursts`, 10 s, unchecked | a63f1ec2 | 37 | | | 3,428 + 0 | 0.7 | 0 |
| `opening` beside a report over all students every 7 s, 27 s, unchecked | a63f1ec2 | 7.4 | 30 | 77 | every report, and no write | 0.9 | 0.2 |

Under `opening`, the nodes use 854 µs of CPU for a request (767 after the warm-up), and Tarantool uses 111 µs.
A fresh cluster is slower at first: in the first second of the warm-up, the p99 of `last_seats` was 494 ms.

### Throughput

`opening` on 3 nodes, for 10 s after 4 s of warm-up at the same rate. A rate is *sustained* if p99 is within 50 ms and nothing is refused, in the warm-up too.
These are single, short runs. Earlier runs of 30 s held a tenth less than short ones.

| system | requests/s | p50 | p99 | p99 in the first second of the warm-up | refused | CPU for a request, µs | mean sync | steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Tenure**, c3cd86c3 | **120,000** | 12 | 30 | 423 | 0 | 172 | 1.0 | 0.1 |
| Tarantool | 120,000 | 9.0 | 76 | 98 | 0 | 37 | | 0 |

At saturation, with 3,000 to 5,000 requests in flight on 3 nodes of 10 loops, for 9 to 17 s, with syncs of 1.1 to 1.6 ms and a steal of at most 0.8:

| load | commit | requests/s | CPU for a request, µs |
| --- | --- | --- | --- |
| `opening`, with the first seconds | c3cd86c3 | 131,000 | 176 |
| `opening`, after the first seconds, unchecked | c3cd86c3 | 140,000 | 157 |
| even traffic, unchecked | d3e20b82 | 135,000 | 166 |
| 80% on one department, after it has been spread, unchecked | a draft of 996edaaa | 127,000 | 178 |
| 80% reads, unchecked | 3d38228b | 264,000 | 73 |

Spreading costs refusals: on drafts of 996edaaa, a step from idle to 100,000/s with 80% on one department refused about 140,000 requests within 2 to 5 s.

### The marketplace

The [order back end](../benchmarks/marketplace/README.md) does not hold 10,000 requests/s: one event loop saturates. Latencies cover only the answered requests.

| load | requests/s | answered/s | p50 | p99 | refused, with the warm-up | mean sync | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady`, 20 s | 5,000 | 4,984 | 7.3 | 61 | 3%, all in the warm-up | 1.2 | 2.0 |
| `steady`, 30 s | 10,000 | 8,805 | 15 | 771 | 16% | 0.7 | 0 |
| `flash_sale`, cb838b2b | 5,000 | | | 529 | 0 | | |
| `flash_sale`, 8 s | 10,000 | 4,885 | 42 | 1,698 | 47% | 0.8 | 0.1 |

These are of drafts of 39c4b9a8 (`steady`) and of dd68106d (`flash_sale`).

### A fault on the busiest node

The slowest request, in a run of 22 s of a draft of 2a29f360, with syncs of 0.9 ms and a steal of 0.1. Nothing was refused after the warm-up.

| load | paused for 5 s | killed | restarted |
| --- | --- | --- | --- |
| `last_seats` | 1,117 | 991 | 138 |
| `administration` | 2,482 | 3,074 | 1,622 |

Hostile traffic, `bank` and `tpcc` have no current figures. The journal has the
[first release's](one-machine-figures.md#the-figures-of-the-first-release), and [each feature's latency](library-calls.md).
