# Where the time goes on one machine

One virtual machine with 32 AMD EPYC cores and one disk runs the nodes and the load generator, over loopback. The job is `opening`, with 400,000 students. 3x10 is 3 nodes of 10 loops.

## Before: 3d38228b

Single runs under async-profiler 4.1, whose histories were not checked. CPU times are from `schedstat`, and omit the first seconds. Saturation keeps 3,000 requests in flight.

| | 3x10, saturation | 3x10, 80% reads, saturation | 40 nodes, 20,000/s |
| --- | --- | --- | --- |
| **Measured** | **115,000/s** (107,000 to 121,000 in four runs) | **264,000/s** | **p50 7.4 ms, p99 14.2** |
| Limit, if all 32 cores ran this code | 158,000/s | 395,000/s | |
| Limit of the hardware, estimated below | 580,000/s | over 580,000/s | p50 3.3 ms, p99 5.4 |
| CPU for a request: user + kernel + generator, µs | 149 + 41 + 12 | 53 + 20 + 8 | 576 + 243 + 30 |
| Cores: nodes, generator, idle, stolen | 21.9, 1.4, 7.5, 0.3 | 19.2, 2.1, 9.4, 0.8 | 16.4, 0.6, 13.0, 0.4 |
| Busy share of the median loop, the 90th percentile, and the busiest | 58%, 68%, **93%** | 53%, 58%, **89%** | 33%, 36%, 49% |
| The mean loop: runs, waits for a core, sleeps | 61%, 16%, 23% | 55%, 11%, 34% | 33%, 5%, 62% |
| For a request: messages, socket writes, syncs, log bytes | 5.5, 1.35, 0.06, 3,080 | 2.4, 0.65, 0.03, 620 | 10.3, 6.1, 0.67, 3,160 |
| Mean sync, ms | 1.2 | 1.3 | 1.0 |

Percent of the nodes' CPU time, by the innermost package of each sample:

| | | 3x10 | 80% reads | 40 nodes |
| --- | --- | --- | --- | --- |
| Computing | The store | 18 | 13 | 9 |
| | Encoding of units, values and messages | 15 | 13 | 7 |
| | Admission, locks, commit and placement | 15 | 14 | 12 |
| | Running the application | 11 | 10 | 9 |
| | Raft and the log | 3 | 3 | 6 |
| | JIT compiler | 3 | 5 | 4 |
| | Collector | 0.7 | 0.5 | 0.1 |
| Sending | The transport and its event loop | 6 | 8 | 14 |
| | The kernel under a loop, mostly socket calls | 16 | 19 | 20 |
| | Sleeping and waking, in the kernel | 3 | 5 | 7 |
| Disk | Log threads | 4 | 5 | 10 |
| | Other threads, mostly writing snapshots | 4 | 4 | 1 |

By caller on 3x10: planning and running 29%, socket writes 11%, participants 10%, the coordinator's commit 7%, followers 7%, and copying snapshots 3%.

**The limits.** The first divides 32 cores by the measured CPU time. The second takes the upper ends of [two prototypes](roofline.md): 25 µs for the data path on three replicas, and 30 µs for messages and syncs.
The latency is that of the prototype with Tenure's messages and syncs. The disk is no limit yet: 7,000 syncs/s, of about 20,000.

**Why the last loop is last: more work.** It leads the hot department. Prepares take 31% of its time, commits 21%, its own events 9% and its snapshots 4%. The other loops sleep in the pacer until it answers.

**On 40 nodes the machine mostly waits**, and two thirds of what it spends is the price of small batches: 819 µs, against 190 at saturation.

### A step from idle to 100,000/s on 3x10

Two runs, at a steal under 1. Every refusal was `overloaded`.

| second | answered, thousands | refused | p50, ms | cores: loops | cores: JIT | cores: idle | busiest loop |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 88; 90 | 296; 569 | 111; 75 | 13.3; 12.9 | **7.0; 7.3** | 9; 9 | 66%; 67% |
| 1 | 106; 92 | 1,781; 4,662 | 39; 91 | 15.8; 14.5 | **8.8; 8.2** | 4; 5 | 89%; 71% |
| 2 | 104; 109 | 268; 2,991 | 13; 24 | 16.8; 16.3 | 3.4; 5.9 | 7; 6 | 89%; 93% |
| 3 | 100; 101 | 0; 0 | 10; 9 | 18.2; 18.1 | 1.2; 1.1 | 9; 8 | 87%; 88% |

The JIT compiler is the cause. With the one-loop nodes' limits on inlining, it took 1.6 and 0.5 cores in the first two seconds, and nothing was refused.

## After: c3cd86c3

The same method, with 4,000 requests in flight. Reads were not measured again.

| | 3x10, saturation | 40 nodes, 20,000/s |
| --- | --- | --- |
| **Measured** | **140,000/s** | **p50 7.0 ms, p99 12.2** |
| Limit, if all 32 cores ran this code; of the hardware | 193,000/s; 580,000/s | p50 3.3 ms, p99 5.4 |
| CPU for a request: user + kernel + generator, µs | 137 + 20 + 9 | 541 + 226 + 26 |
| Cores: nodes, generator, idle, stolen | 22.0, 1.3, 7.6, 0.3 | 15.3, 0.5, 14.2, 0 |
| The median loop, the 90th percentile, and the busiest | 60%, 65%, 88% | 30%, 33%, 46% |
| The mean loop: runs, waits for a core, sleeps | 61%, 14%, 25% | 31%, 5%, 64% |
| Messages, socket writes, syncs, log bytes; mean sync, ms | 4.9, 0.18, 0.05, 2,630; 1.6 | 10.4, 5.9, 0.78, 3,160; 0.7 |
| Computing, %: store, encoding, protocol, application, Raft, JIT, collector | 21, 16, 17, 11, 3, 2, 1 | 7, 7, 12, 10, 5, 5, 0.4 |
| Sending, %: transport, kernel, sleeping and waking | 9, 7, 3 | 14, 20, 6 |
| Disk, %: log threads, other threads | 4, 4 | 12, 1 |

**Most of the difference between 115,000 and 140,000 is the host, and the larger window.** Each series of runs had another virtual machine. Alternating on one, at a steal of at most 0.5:

| 3x10, 4,000 in flight | c3cd86c3 | 3d38228b |
| --- | --- | --- |
| Checked, 1.2 million requests: the whole run; its second half | 131,000/s; 134,000/s | 120,000/s; 133,000/s |
| The same: CPU for a request | 176 µs | 206 µs |
| Unchecked, after the first seconds | 140,000/s, 157 µs, under the profiler | 131,000/s, 177 µs, 2,720 refused |

So CPU fell by 11 to 15%, nearly all in the kernel and the compiler, and the saturated rate rose by 1 to 9%. A step from idle to 100,000/s refuses nothing now, with a p99 of 171 ms in its first second and 22 in the next.

### Each change by itself

Single pairs on 3x10, unchecked.

| change | without | with |
| --- | --- | --- |
| One connection for two processes (ff045dfa), at saturation | 197 µs, 1.53 writes | 161 µs, 0.21 writes |
| The same at 60,000/s; at 2,000/s on 8 loops | p50 5.6 ms; 1.9 | 7.1; 2.7 |
| One-phase commit (c0db4691), even traffic | 125,000/s, 176 µs | 135,000/s, 166 µs |
| Less inlining, a step to 100,000/s | 2,345 and 8,222 refused | none |

### What stands in the way

User CPU did not fall: 137 µs, where 200,000/s allows 120 with the kernel's. And **7 to 8 cores stay idle at saturation, even under even traffic**, while 4 or 5 loops wait for a core. The cause was not found. These guesses were wrong:

| guess | test | result |
| --- | --- | --- |
| The scheduler stacks loops on a core | Pin 27 loops, on one cluster | 163,000 and 159,000/s pinned, 162,000 free. The wait for a core halves, and 7 cores stay idle |
| The admission window | 512 events instead of 128 | No refusals at 6,000 in flight, but 121,000 against 125,000/s, at a steal of 2 |
| The pacer | Gains of 0, 6 and 12 | 121,000 to 131,000/s for all |
| The disk | A tmpfs | 142,000 against 136,000/s, at a steal of 2, with 9 idle cores in both |
| Pauses of the whole cluster | Count runnable threads every millisecond, for 4 s | Never under 16 for five samples |

[Timing each stage](idle-cores-at-saturation.md) later showed that the busiest loop is the limit.

### What went wrong in measuring

The three alternating runs on 40 nodes met a host that took 9 to 19 cores. At 996edaaa, p99 was 79 and 78 ms at a steal of 9 and 11, and 38,807 requests were refused at 19.
174a0edb had 587 ms and 94 refusals at 11, and 10,934 refusals at 15. Its third run timed out, and may have left idle nodes behind. Every completed history passed.
Tarantool, between them, needs 3 cores and saw no steal: its p99 was 11 and 16 ms. On that host, a step to 130,000/s on 3 nodes refused 58%.
So the current figures are single runs, and none is of 30 s. Abandon a series whose first run has a steal above 3.

## Earlier checked runs

The manual showed the best single run of each load. These runs of 5 + 15 s, at ad0e4a1a and cb838b2b, show the range. Times are in ms, with steal in parentheses.

| load | figure | runs |
| --- | --- | --- |
| `opening` | worst second | 20.5 (0.1), 12.3 (0), 26.9 (4.5); 174a0edb had 19.6 (0.5), 13.1 (0.2), 38.0 (2.4) |
| `opening` | CPU for a request, µs | 914, 842, 831; 174a0edb had 1,054, 1,094, 907 |
| `administration` | p99 | 29.6 (0), 57 (1.4), 30.3 (0) |
| `last_seats` | p99 | 46 (0.1), 223 (2.6; 240 refused in the warm-up), 36 (0) |
| `student_scripts` | p99 | 21 (0.2) |
| `opening`, 3 nodes, 90,000/s | p99 | 29 (2.9; 586 refused in the warm-up), 27 (1.9); Tarantool had 22, 20 (0) |
| `opening`, 3 nodes | saturation | 124,000/s |
| `flash_sale`, 5,000/s | p99 | 529, with none refused |
