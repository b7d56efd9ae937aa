# JIT speculation and a minimum tick: measured, not adopted

32 virtual cores, loopback, one disk with syncs of 0.7 to 1.4 ms, and a steal of at most 0.3 cores. The workload is `opening`, and histories were not checked.

| change | load | without | with |
| --- | --- | --- | --- |
| Speculation | saturation of 3 nodes of 10 loops, 5 s | 114, 116, 120 thousand/s; 197 to 201 µs an event | 124, 133, 124 thousand/s; 178 to 188 µs |
| Speculation | saturation of 40 nodes | 90, 91, 91 thousand/s | 93, 94, 92 thousand/s |
| Speculation | p99 in the second and third second of a step to 20,000/s, 40 nodes | 18, 18, 17 ms | 26, 28, 26 ms |
| A tick of at least 1 ms, and no wake-up when a sync ends | 20,000/s, 40 nodes | 980 µs a request; p50 5.6, p99 11.5 ms | 750 µs; p50 6.7, p99 11.5 ms |
| A fixed tick of 1.5 ms; of 2 ms | 20,000/s, 40 nodes on 16 cores, p99 of four windows | 18, 22, 21, 20 ms | 14, 16, 16, 22 ms; 16, 16, 17, 18 ms |
| With the first tick, a decision delay of 20 ms | the same | | no further gain |

Speculation gains a tenth on few nodes, but makes the first seconds of an opening worse, and those decide the worst second. It needs a warm-up that protects them first.
The minimum tick saves 23% of the CPU at equal p99. It should apply only when nodes share cores, and that rule is not written.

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
