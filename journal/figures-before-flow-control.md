# The manual's figures before flow control followed queueing delay

These two pages were in the manual of 3c12e536.

## Performance

These figures are of commit 7a4e75a7, with default options: course registration with 400,000 students, 3 replicas, and a sync before every acknowledgment.
Nodes and load generator share a virtual machine with 32 AMD EPYC cores and one disk, and talk over loopback.
[Benchmarks](../docs/benchmarks.md) has the commands and the method, and [separate machines](../docs/separate-machines.md) have their own results.

Times are in ms, and a cell with several figures has one for each run. *Refused* is the count after the 5 s of warm-up, plus the count in it.
*Steal* is the mean number of cores that the host's other tenants took. Latency follows it closely.

### Latency

`opening` at 20,000 requests/s on 40 nodes, for 30 s. The first three systems alternated on one machine, with a new seed in each round. Every history passed the checker.

| system | p50 | p99 | p99 in the worst second | refused | CPU for a request, µs | mean sync | steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Tenure** | 7.7, 6.0, 5.9 | 16.8, 10.6, 10.7 | **21.3, 12.4, 12.7** | 0 | 930, 971, 972 | 1.3, 0.9, 0.9 | 1.8, 0, 0 |
| Tenure at 174a0edb | 6.1, 6.0, 5.0 | 13.9, 13.6, 10.0 | 33.8, 21.3, 12.1 | 0 | 998, 1,015, 1,069 | 1.0, 1.0, 0.9 | 0.4, 0.2, 0 |
| Tarantool, on 3 processes | 2.1, 2.0, 2.0 | 4.1, 4.1, 4.0 | 14.6, 15.3, 10.9 | 0 | 113, 114, 112 | | 0 |
| The first working version, 20ab609 | 35 | refused | refused | 37,124 + 3,451 | 1,299 | 1.9 | 0.6 |

The targets of 10 ms in the worst second and 550 µs are missed. The ranges overlap those of 174a0edb, so these runs show no gain in latency.

### Throughput

`opening` on 3 nodes, for 30 s from a fresh cluster, alternating. Every history passed the checker. A rate is *sustained* if p99 is within 50 ms and nothing is refused, in the warm-up too.

| system | requests/s | p50 | p99 | refused | CPU for a request, µs | mean sync | steal | sustained |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tenure, on another host | 110,000 | 15 | 457 | 7,237 + 0 | 176 | 1.2 | 1.7 | no |
| Tenure | 120,000 | 15, 13 | 53.5, 50.3 | 0 | 169, 171 | 1.2, 1.1 | 1.0, 0.4 | no |
| Tenure | 135,000 | 18 | 838 | 10,798 + 15,811 | 165 | 1.1 | 0.7 | no |
| Tenure at 174a0edb | 80,000 | 10 | 38 | 0 + 73,960 | 261 | 1.0 | 0.7 | no |
| Tarantool | 100,000 | 7.3, 7.1 | 30, 27 | 0 | 43, 42 | | 0 | yes |
| Tarantool, on another host | 110,000 | 35 | 2,159 | 0 | 42 | | 0.4 | no |

**No run of Tenure was sustained**, and lower rates were not tried. The targets of 200,000/s and of twice Tarantool's rate are missed.
At 110,000/s, the refusals came in one disturbance of 5 s, whose cause is unknown. The first seconds are slow: at 120,000/s, the warm-up's p99 reached 582 and 912 ms.

A step from idle to 100,000/s with 80% on one department refused nothing, in one unchecked run of 7 s at a steal of 2.0. While the department was spread, p99 by second was 1,442, 1,110, 500 and 58 ms.

### Hard workloads

Single, short runs on 40 nodes, with syncs of 0.7 to 1.0 ms. None meets its target, which also allows no refusal. The [marketplace](../benchmarks/marketplace/README.md) saturates one event loop, and its latencies cover only the answered requests.

| load | requests/s | seconds | p50 | p99 | target p99 | refused | steal | checked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `last_seats` | 20,000 | 10 | 13 | 31 | 30 | 0 | 0.1 | no |
| `cohort_bursts` | 22,000 | 10 | 30 | 650 | 50 | 59 + 0 | 0 | no |
| `opening` beside a report over all students every 5 s | 20,000 | 15 | 6.8 | 37 | 30 | the first of 3 reports, and no write | 0 | yes |
| marketplace, `steady` | 10,000 | 10 | 8.5 | 175 | 50 | 319 + 6,914 | 0.1 | yes |
| marketplace, `flash_sale` | 10,000 | 10 | 31 | 539 | 50 | 10,346 + 9,743 | 0.5 | yes |

The other two reports took 4.3 and 4.0 s. `administration` had a p99 of 22 to 83 ms by second, in the 8 s before its pause below, at a steal of 0.

### Faults

At 20,000 requests/s on 40 nodes, each fault lasts 5 s. Under `opening`, it hits the leader of the hot department, in one checked run of 50 s. Under `administration`, it hits the node with the busiest loop, in two unchecked runs.

| load | fault | slowest request | refused | steal |
| --- | --- | --- | --- | --- |
| `opening` | pause | 506 | 0 | 0 |
| `opening` | partition | 485 | 0 | 0 |
| `opening` | kill and restart | 547 | 0 | 0 |
| `administration` | pause | refused | 2,004, 8,316 | 0, 4.2 |

**`administration` misses the target of 1 s.** Both runs still refused requests when their traces ended, 6 s after the pause began.
Two runs of 3c12e536, which has a [longer backoff of gates](gates-in-a-failover.md), refused 95 and 1,661. In one run of that commit, the slowest request under `opening` took 643 ms.

### Not measured on this commit

- The [journal](final-figures.md) has earlier runs of `batch_jobs`, `general_education`, `student_scripts`, `scatter`, saturation, 80% reads, PostgreSQL, watchers and a rolling upgrade on 3 nodes, and [those of 200 nodes](hundreds-of-nodes.md).
- The sustained rate on 40 nodes, 16 cores, hostile traffic, `bank`, `tpcc` and `real-shape` have only [older figures](one-machine-figures.md).
- A full export and a publish in every event at 20,000 requests/s, and a rolling upgrade on 40 nodes, were not timed here.

## Separate machines

Forty shared virtual machines answer up to 233,000 requests/s of `opening`, and ten answer 73,000. The highest rates with a p99 within 100 ms and no refusal were 40,000/s and 20,000/s, against targets of 300,000 and 100,000. Even 20,000/s can miss that p99.

### Method

- Each node has TLS, default options and its own machine with 4 AMD EPYC cores, in one of three zones. Up to four 8-core machines send the load, open loop, with [these scripts](../benchmarks/machines/README.md).
- The round trip was 3 to 4 ms, with a p99 of 17 to 33 ms, and a sync took 0.9 to 1.6 ms. Traffic uses a tunnel on the machines' own cores.
- The hosts took 0.3 to 0.9 cores from the median machine (*steal*), and up to 2.6 from the worst. Results vary twofold or more.
- Times are in ms, and a refusal counts with the time of its answer. Figures are of commit 7a4e75a7, whose histories all passed `check_history.py`; † marks earlier commits.

### The main job

`opening` at 20,000/s on 40 machines, for 30 s after 5 s. Nothing was refused. The worst second misses its target of 30.

| run | p99 in the worst second | p99 | p50 | round trip | sync | median steal |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 84 | 57 | 18 | 3.0 | 1.0 | 0.7 |
| 2 | 289 | 148 | 27 | 3.5 | 1.2 | 0.9 |
| 3 | 179 | 100 | 24 | 3.3 | 1.1 | 0.7 |

### Rate against machines

![Requests per second against machines](rate-against-machines.svg)

Each rate ran once, for 12 to 35 s; the first 5 do not count. A cell has p50, p99 and the share refused.

| machines | 40,000/s | 60,000/s | 80,000/s | 100,000/s | 140,000/s | 200,000/s | most answered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 49, 644; 2% | 63, 566; 10% | 133, 687; 12% | 94, 519; 26% | | | 73,000/s |
| 40 | 27, 94 | 34, 192; 0.04% | 34, 104; 0.01% | 39, 336; 0.3% | 50, 972; 4% | 65, 566; 5% | 233,000/s |

Forty machines spread the hot department at 60,000/s, which took 4 s and refused 11,000 requests. Ten did not spread it. At the highest rates, the application rejects 12 to 15% of the requests. A cluster that grew from 3 to 40 nodes under load refused nothing meanwhile, and then answered 92% as much as one founded on 40 (†47285dc6).

### Four million students

`large-opening` on 40 machines steps from 20,000 to 200,000 requests/s, 80% of them reads. **The cluster refuses requests for 37 s,** until the hot department is spread. This one run misses the targets: a worst second of 100 ms, and no request over 1 s in a zone's loss or over 250 ms at its return.

| seconds after the step | refused | p50 | p99 | worst second | slowest |
| --- | --- | --- | --- | --- | --- |
| 0 to 37 | 8.5% | 31 | 1,261 | 2,120 | 7,946 |
| 37 to 63 | 0.07% | 25 | 154 | 718 | 2,030 |
| 63 to 83: a zone is cut off | 7.5% | 29 | 1,083 | 2,075 | 6,128 |
| 83 to 102: it has returned | 2.9% | 24 | 891 | 1,783 | 5,153 |
| 102 to 110 | 0 | 20 | 81 | 107 | 455 |

| other fault | load | result |
| --- | --- | --- |
| One of 30 machines loses two thirds of its CPU | 20,000/s | It leads nothing after 3 s, and nothing is refused. The p99 is 88, against 111 before |
| All machines lose power (4 million students, †cb8d384d) | 50,000/s | Nothing acknowledged is lost. The last refusal is 21 s after the start |
| A backup, restored onto three machines (likewise) | 60,000/s | Nothing is refused, and the copy has every earlier write. They take 94 s and 125 s |

The journal shows [where the time goes](where-the-time-goes.md), and [what ten times the data costs](ten-times-the-data.md).
