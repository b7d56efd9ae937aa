# JIT speculation and a minimum tick

## Problem
At 20,000 requests/s, 40 nodes spent 1,000 µs on a request, five times its cost at saturation, in small iterations. On a busy host the pacer multiplied a loop's wait for a core by 16, which made a p50 of 30 ms.
And the trap limits of 0, which [keep the first second free of recompilation](warm-up.md#all-branches), also switch off intrinsics: every capturing lambda was allocated by a call into the JVM.

## First trials
32 virtual cores, loopback, one disk with syncs of 0.7 to 1.4 ms, and a steal of at most 0.3 cores. The workload is `opening`, and histories were not checked.

| change | load | without | with |
| --- | --- | --- | --- |
| Speculation | saturation of 3 nodes of 10 loops, 5 s | 114, 116, 120 thousand/s; 197 to 201 µs an event | 124, 133, 124 thousand/s; 178 to 188 µs |
| Speculation | saturation of 40 nodes | 90, 91, 91 thousand/s | 93, 94, 92 thousand/s |
| Speculation | p99 in the second and third second of a step to 20,000/s, 40 nodes | 18, 18, 17 ms | 26, 28, 26 ms |
| A tick of at least 1 ms, and no wake-up when a sync ends | 20,000/s, 40 nodes | 980 µs a request; p50 5.6, p99 11.5 ms | 750 µs; p50 6.7, p99 11.5 ms |
| A fixed tick of 1.5 ms; of 2 ms | 20,000/s, 40 nodes on 16 cores, p99 of four windows | 18, 22, 21, 20 ms | 14, 16, 16, 22 ms; 16, 16, 17, 18 ms |
| With the first tick, a decision delay of 20 ms | the same | | no further gain |

## Second trials
f7796b11 with live switches, three interleaved windows of 2.5 s, unchecked. **The host was busy,** so the latencies are weak evidence: on 16 cores the steal fell in the order of the rows.

| 40 nodes, 20,000/s | 32 cores: µs a request; p99 of each window; steal | 16 cores: p50; p99 of each window; steal |
| --- | --- | --- |
| As it was: no minimum, a gain of 16 | 856; 88, 19, 35; 2.3 | 26; 37, 49, 47; 2.3 |
| 1 ms | 766; 103, 17, 18; 4.9 | 24; 45, 37, 43; 1.9 |
| 1 ms, a gain of 6 | 772; 106, 27, 41; 5.4 | 18; 33, 28, 39; 1.2 |
| 1 ms, and at most three times the iteration's CPU time | 673; 112, 63, 16; 6.2 | 16; 40, 27, 40; 0.5 |
| 0.7 ms, a gain of 6 | 762; 119, 52, 18; 5.7 | 13.5; 36, 24, 22; 0.5 |
| 1.4 ms, a gain of 6 | 788; 25, 33, 12.5; 0.9 | 12.8; 35, 21, 19; 0.4 |

With 1 ms, `last_seats` had a p99 of 86, 80 and 64 ms against 101, 101 and 69. On 3 nodes, the rate at saturation was the same, at 173 against 190 µs.

| 3 nodes, single runs | p99 in each second of a step to 55,000/s | saturation |
| --- | --- | --- |
| No speculation | void, with a steal of 6 | 112,000 and 121,000/s; 190 µs |
| Speculation | 54, 22, 23, 14, 13, 15; none refused | 135,500/s; 160 µs |
| Speculation, and 40,000 warm-up events | 46, 19, 16, 18, 18, 15 | 126,800/s; 170 µs. The start takes 5 s longer |

## Decision
- **A node with several loops speculates.** It has cores for its compiler, and pays it once for all loops. A node with one loop does not, since 40 compilers compete with 40 loops in the first seconds.
- **`cluster start` gives a minimum of 0.8 ms for each node of a core,** up to 1.5 ms, from 16 nodes on. It alone knows that they share cores. With few nodes there are few writes to share, and a minimum would only slow a single caller.
  A rule by the node's core count was dropped for that reason, and one by the machine's load since that lags behind a step.
- **The gain is 6.** A gain of 4 had cost 40 nodes about 5% at saturation; the gain of 6 was not measured there.

## The cost of the fixes of format 5
174a0edb against b22e8011, alternating, on a busy host. The runs at 20,000/s were checked, lasted 10 s on 40 nodes, and refused nothing. No difference can be told from the steal.

| commit | p50, p99, worst second (ms) | µs a request | steal | saturation of 3 nodes | steal |
| --- | --- | --- | --- | --- | --- |
| 174a0edb | 73, 250, 311 | 777 | 13.2 | 79,400 | 3.5 |
| b22e8011 | 7.1, 23, 27 | 1,057 | 0.7 | 81,300 | 4.2 |
| 174a0edb | 7.0, 18, 21 | 1,053 | 0.5 | 103,200 | 0.7 |
| b22e8011 | 16, 29, 33 | 980 | 2.9 | 108,800 | 0.2 |
| 174a0edb | 22, 36, 41 | 852 | 4.5 | 98,800 | 0.6 |
| b22e8011 | 16, 27, 31 | 947 | 2.7 | 93,300 | 1.1 |
