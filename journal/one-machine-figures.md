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
