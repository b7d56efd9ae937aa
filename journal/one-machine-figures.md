# Measuring on one machine

The current figures are in `docs/benchmarks.md`. This entry has the runs that led to them. All used an otherwise
idle 32-core virtual machine. "Lost" is the CPU-seconds that its host gave to other tenants during a run: from 0 to 430,
with no pattern, and often a larger effect than the change under test.

## The peer's ceiling

Tuned PostgreSQL had never been run above 20,000/s, so Tenure's 50,000/s looked like an advantage of 2.5x. That was wrong.
Answers per second under an overload of 70,000/s for 8 s:

| Connections | 16 | 24 | 32 | 48 | 64 | `striped`, 64 |
| --- | --- | --- | --- | --- | --- | --- |
| Answered | 26,694 | 31,202 | 34,736 | 41,120 | 25,035 | 8,021 |
| Lost | 9 | 65 | 59 | 2 | 35 | 1 |

48 connections also had the quietest host, so the optimum is uncertain.

With the standard 5 s warm-up, it sustained 25,000/s, and failed at 30,000, 35,000 and 40,000/s with p99 493, 1,492 and
1,893 ms. The figures by second showed a backlog from the cold start: at 40,000/s, p99 fell to about 37 ms after 7 s.
Reporting 25,000/s would have met the definition and misled. Both systems therefore get 20 s of warm-up, and PostgreSQL then
sustains 45,000/s, as much as Tenure.
Both runs at 50,000/s were disturbed (lost 181 and 430), and one was draining its backlog, so its ceiling may be higher.
It was not timed alternately with Tenure.

## The sustained rate did not rise

| Commit | Warm-up, s | Rate | p99, ms | Lost |
| --- | --- | --- | --- | --- |
| e423a91 | 5 | 50,000 | 39, 33, 28 | |
| d62bb9c, 15 s | 5 | 60,000 | 124 | 1 |
| d62bb9c, 15 s | 5 | 80,000 | 406; 79,215/s answered, 8,185 refused | 2 |
| 2de1e1b | 20 | 45,000, 50,000, 55,000 | 41, 122, 104 | 1, 0, 1 |
| 2649cc7 | 20 | 45,000, 50,000 | 60, 92 | 63, 194 |

Overload no longer collapses, but at 50,000/s 2de1e1b is worse than e423a91 was. Its p99 by second was
35, 29, 34, 33, 111, 271, 38, 30, 30, 60, 74, 29, 30, 197, 382, 35 and so on. The comparison is not clean: the machines differed, and the
longer warm-up leaves more state to snapshot. 2649cc7 paces snapshots on the guess that they cause the spikes. Its two runs were
disturbed, and quiet runs with even traffic and with 80% on one department still had seconds of 87 to 115 ms, so the guess is unconfirmed.

## Contention, commit by commit

p99 in ms at 20,000/s under `ownership`, with refusals in parentheses. The scenarios' order and warm-up differ between columns,
and the first on a cluster pays for cold JVMs, so only large differences count.

| Case | 64aea57 | 8df9e57 | d62bb9c, lost up to 423 | 2de1e1b |
| --- | --- | --- | --- | --- |
| `cross-department` | 73 | 41 | | 26 |
| `binding-limits` | 920 (2,503) | 35 | | 31 |
| `binding-limits`, `scatter` | | 483 (4,437) | | 1,078 (1,195) |
| `quota-turnover` | 291 (1,184) | 35 | | 29 |
| `assigned-field` | | 46 (4,882) | 171 | 23 |
| `convoy` | | 54 (4,011) | 46 | 35 |
| `dependent-footprint` | | 124 | 920 (24,036) | 79 |
| `two-hot-units` | | 96 (2,800) | 107 (4,536) | 24 |
| `tpcc` | | 981 (986) | 656 (454) | 14 |

`tpcc` ran on a cold cluster in the two middle columns, where its p99 fell below 40 ms from the third second on, and on a warm one in the
last. Under `scatter`, 8df9e57 had p99 69 ms on `tpcc` at 5,000/s.

## Superseded figures

40 nodes and the generator on 32 virtual AMD EPYC cores, over loopback, with a mean sync of 1.2 to 1.4 ms.
Every history passed the checker. Machine A ran nothing else. Machine B is of the same type, but was shared
and is slower.

| `opening` at 20,000/s for 30 s, three runs on A | `ownership` | `scatter` |
| --- | --- | --- |
| p50, ms | 10.2, 9.4, 9.5 | 14.0, 13.5, 13.7 |
| p99, ms | 17.5, 16.0, 17.2 | 30.0, 25.0, 27.0 |
| p99 in the worst second, ms | 25.4, 19.5, 50.1 | 50.6, 33.0, 35.4 |
| Refused or unknown | 0 | 0 |
| Shards per swap, of 80 on 40 servers: mean, maximum | 2.2, 4 | 5.8, 9 |
| Import, s | 18, 17, 17 | 20, 18, 22 |
| Largest node's peak memory, MiB | 444, 430, 428 | 412, 413, 414 |

The sustained rate under `ownership` is at least 50,000/s on A: p99 was 38.8, 32.6 and 28.0 ms in three runs
of 30 s, with nothing refused.

| Single runs on B | Offered, /s | p99, ms | Refused |
| --- | --- | --- | --- |
| `ownership`, the first second of a step without warm-up | 20,000 | 131 | 0 |
| `ownership` | 20,000 | 43 | 0 |
| `ownership` with TLS (`-N=--tls`) | 20,000 | 116 | 0 |
| `scripts/demo`, which has its own workload and checks only the final state | 20,000 | 276 | 0 |
| `ownership` | 60,000 | 2,191 | 114,147 |
| `scatter` | 40,000 | 86 | 0 |
| PostgreSQL 18.6 `tuned`, 32 connections, 10 s | 20,000 | 49 | 0 |
| The same with 64 connections | 20,000 | 207 | 0 |
| PostgreSQL `plain`, 10 s; it answers 1,828/s | 4,000 | 5,394 | 12,391 |

The hot department's leader limits the rate: its one thread is 86% busy at 60,000/s. Tuned PostgreSQL was
not run above 20,000/s, so the measured advantage over it, 2.5x, may overstate the real one.

With the `compact` JVM profile and `-Xmx160m`, the largest of the 40 nodes peaked at 237 MiB during the import.

| Hostile case at 20,000/s, 6 s on B: p99, ms | `ownership` | `scatter` |
| --- | --- | --- |
| `cross-department` | 142 | 283 |
| `moving-hot-spot` | 55 | 118 |
| `bursts` | 62 | 68 |
| `mostly-reads` | 19 | 20 |
| `binding-limits` | 655 (4,480 refused) | 4,477 (21,926 refused) |
| `quota-turnover` | 564 (5,919 refused) | 211 (5,043 refused) |
| `hot-section-reads` | 46 | 74 |
| `audits` | 52 | 79 |
| `reads-and-ownership` | 54 | 99 |
| `paused-coordinator` | 69 | 311 |

The first case includes JIT warm-up. The other applications have no full-size figures.

## The figures of the first release

40 nodes and the load generator ran on 32 virtual AMD EPYC cores with nothing else, over loopback. Tenure's mean sync
took 0.9 to 1.8 ms, and 2.6 ms in the worst run. Every run passed its check: `check_history.py` for registration. The commit is 2de1e1b, or
2649cc7 where marked ‡. The virtual machine shares its host, and † marks a run that lost over 45 CPU-seconds to other tenants.
**Each figure is a single run**, except where a cell lists several. Latencies are in ms.

| Measure | Target | `ownership` | `scatter` |
| --- | --- | --- | --- |
| p99 in the worst second at 20,000/s | 10; 25 under `scatter` | 22 to 29, **missed** | 33 to 43, **missed** |
| Sustained rate, after a 20 s warm-up | 200,000/s; 100,000/s | 45,000/s in one of two runs, **missed** | 45,000/s in one of two runs, **missed** |
| The same against tuned PostgreSQL | 10x; 5x | 1x, **missed** | 1x, **missed** |
| Sustained rate with 30% on one department, against even traffic | 90% | 45,000 of 50,000/s | Not determined |
| The same with 80% | 60% | At least 30,000 of 50,000/s | At least 25,000/s |
| p99 in the first second of a step | 100 | 126 ‡, **missed** | Not measured |
| Hostile cases with p99 within 50 ms | 10 of 10 | 10, in runs of 6 s | 4, **missed** |

With even traffic, no rate between 50,000 and 60,000/s was tried, so the two shares are too coarse to show that their targets are met.

### Latency at 20,000/s

`opening` ran for 30 s after 5 s of warm-up. The first four rows alternated on one machine.

| System | p50 | p99 | Worst second's p99 | Refused | Import, s |
| --- | --- | --- | --- | --- | --- |
| `ownership` | 6.9, 6.6, 7.4 | 15.8, 15.7, 15.5 | 23, 29, 22 | 0 | 11, 10, 11 |
| `scatter` | 9.4, 9.9, 9.2 | 24.5, 22.8, 25.0 | 43, 33, 43 | 0 | 11, 11, 11 |
| 1c536f3, before the work on speed, `ownership` | 10.5, 9.3, 11.3 | 25.3, 21.0, 40.5 | 36, 27, 64 | 0 | 26, 25, 27 |
| The tag `baseline`, `ownership` | 17, 193, 158 | 529, 9,044, 9,036 | 1,808, 9,060, 9,060 | 0, 106,970, 130,318 | 52, 44, 43 |
| `ownership` with `-N=--tls` ‡ | 8.6 | 17.7 | 24 | 0 | 13 |
| PostgreSQL 18.6 `tuned`, 48 connections | 3.0 | 21.2 | 29 | 0 | |

`baseline` also left 28,575 and 15,081 outcomes unknown in its last two runs. PostgreSQL was timed separately from Tenure, here and below.
A swap touches 2.2 shards on average under `ownership`, and 6.0 under `scatter`. The largest node peaks at 895 MiB,
because a node touches its heap at start.

After 10 s of idling, a step to 20,000/s without warm-up had p99 126, 27, 23 and 17 ms in its first four seconds ‡
(`--idle-seconds 10 -G=--warmup-seconds=0`).

### Sustained rate

Both systems fall behind for several seconds after a cold step to these rates, so these runs have a 20 s warm-up
(`-G=--warmup-seconds=20`). With 5 s, PostgreSQL sustained 25,000/s and not 30,000/s †; Tenure was not measured that way at these commits.
Tenure refused nothing in any of these runs. Each cell gives p99, and bold means sustained.

| 30% on one department | 40,000/s | 45,000/s | 50,000/s | 55,000/s |
| --- | --- | --- | --- | --- |
| `ownership` | | **41**, 60 †‡ | 122, 92 †‡ | 104 |
| `scatter` | **44** | **48**, 56 † | | |
| PostgreSQL `tuned`, 48 connections | | **42** † | 2,523 †, 5,128 † | |

| `-G=--hot-share` ‡ | `ownership` | `scatter` |
| --- | --- | --- |
| 0.014, even traffic | 50,000/s: **47**; 60,000/s: 198 † | 50,000/s: 56 |
| 0.8 | 25,000/s: **19**; 30,000/s: **33** | 25,000/s: **37** |

Under `ownership`, most seconds at 50,000 and 55,000/s have p99 near 35 ms, and single seconds of 100 to 380 ms
break the limit. Their cause is not confirmed. With a 5 s warm-up, 1c536f3 sustained 20,000/s and not 30,000/s †, and `baseline`
5,000/s and not 10,000/s.

![p99 latency against the offered rate, at 2de1e1b](latency-against-rate.svg)

The plot shows Tenure at 2de1e1b. Points up to 25,000/s have a 5 s warm-up, and the others 20 s.

### A 5 s pause

Node 7 was stopped for 5 s at 22,500/s, half the sustained rate ‡. Nothing was refused or unknown. The worst second had
p99 119 ms, and the slowest request took 493 ms. [Faults](../docs/faults.md) has pauses that are aimed at the hot department's leader.

![p99 latency in each second of a run with a pause](latency-through-pause.svg)

### Hostile cases

Each [case](../benchmarks/README.md#hostile-registration-traffic) ran at 20,000/s with `--warmup-seconds 3 --seconds 6`. The first includes JIT warm-up.

| Case | `ownership`: p99 | Worst second | `scatter`: p99 | Worst second |
| --- | --- | --- | --- | --- |
| `cross-department` | 26 | 32 | 117 (186 refused) | 189 |
| `moving-hot-spot` | 16 | 19 | 20 | 20 |
| `bursts` | 49 | 58 | 61 | 66 |
| `mostly-reads` | 10 | 39 | 9 | 14 |
| `binding-limits` | 31 | 39 | 1,078 (1,195 refused) | 1,522 |
| `quota-turnover` | 29 | 37 | 49.5 | 83 |
| `hot-section-reads` | 39 | 47 | 44 | 47 |
| `audits` | 29 | 34 | 54 | 107 |
| `reads-and-ownership` | 33 | 42 | 64 | 122 |
| `paused-coordinator` | 29 | 122 | 67 | 315 |

Under `scatter`, `binding-limits` is slow at its onset: its last three seconds had p99 42 to 62 ms.

### Scenarios

Each [scenario](../benchmarks/README.md#other-applications) ran at 20,000/s under `ownership` with `--seconds 10`, and nothing was refused. All but `cpu`
ran on one cluster in this order. A contended scenario that is the first load of a cold cluster can refuse requests for its first seconds.

| Scenario | p50 | p99 | Worst second | PostgreSQL `tuned`: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `bank` | 9.3 | 33 | 40 | 2.2 | 4.6 |
| `convoy` | 10.8 | 35 | 42 | | |
| `assigned-field` | 12.8 | 23 | 46 | | |
| `dependent-footprint` | 17.8 | 79, **missed** | 97 | | |
| `two-hot-units` | 11.6 | 24 | 81 | | |
| `small-collection` | 1.4 | 3.2 | 4.6 | | |
| `large-collection` | 1.6 | 3.6 | 4.7 | | |
| `tpcc` | 5.1 | 14 | 16 | 3.1 | 24 |
| `cpu` at 10,000/s, which needs 10 cores | 15.2 | 88 | 133 | | |

Tuned PostgreSQL answers at most about 55,000/s of `bank` and 30,000/s of `tpcc`, and `plain` 2,400/s and 11,800/s.
Tenure's limits on these two were not measured.

### 400 nodes

400 `compact` processes ran with 4 million students (`--scale 10`) at 2649cc7, on a slower machine of the same type with 125 GiB.
The history passed the checker.

```
TENURE_JVM_PROFILE=compact scripts/benchmark replay WORKLOAD --nodes 400 --idle-seconds 24 \
  -N=--jvm-option=-Xmx448m -N=--jvm-option=-XX:MinHeapFreeRatio=30
```

| Measure | Result |
| --- | --- |
| Start | 33 s |
| An idle node's CPU | 0.61% of a core on average, 4.4% at most |
| Import | 507 s, against 11 s for a tenth of the data on 40 nodes: **not linear** |
| Peak memory of a node | 213 MiB on average, 419 at most |
| 10,000/s for 20 s | 2,215/s answered, 79,347 refused and 57,904 unknown, all resolved; the slowest took 9.2 s. **Not sustained** |

The 400 processes saturate the 32 cores.

