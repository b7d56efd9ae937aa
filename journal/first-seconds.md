# The first seconds of a step

Continues [warm code](warm-up.md) and [speculation](speculation-and-minimum-tick.md).

## Problem
A step from idle to 100,000 requests/s on 3 nodes of 10 loops refused 2,345 and 8,222 requests in two runs, although the same nodes held that rate from the fourth second on.
A sustained rate allows no refusal in the warm-up, so this was its limit.

## The cause
The compilers used 7 to 9 of the 32 cores for 2.5 s, while the busiest loop was only 66% busy. A small copy (3 nodes of 2 loops, 15,000/s, 11 shared cores) ran with `-Xlog:jit+compilation,deoptimization,class+load`:

- A node with several loops speculates, and had the JDK's inlining. One branch that runs for the first time then discards a very large unit, and C2 needed about 7 CPU seconds a node after the step. Its queue was still full when the warm-up ended.
- **Most of those branches were the runtime's own, and not the application's.** They belong to a backlog: a full window, a deferred prepare, a late timer, a slow event's log line. So the first delay discarded the code that was needed to end it.
- An idle cluster warms its caches. The first of those messages discarded the methods that decode and dispatch all others, 3 s before the step.

Cold caches, the heap and the client's limiter were suspected too. The runs had no fetch after an idle time, 30 to 100 ms of collections in that second on all nodes together, and only the shards' own refusals.

## Options
32 cores, loopback, syncs of about 1 ms; the step to 100,000/s, one unchecked run each. Inlining is `FreqInlineSize/InlineSmallCode/MaxInlineLevel`, and every row but the first has no loop optimizations. R is a second with refusals.

| inlining | warm-up | p99 in the first seconds, ms | compilers in the first two, cores | steal |
| --- | --- | --- | --- | --- |
| the JDK's, 325/2500/15 | old | 449, R, 194, 27; and 541, R, R, 30 | 7.0, 8.8 | 0.6; 0 |
| 50/500/6 | old | 188, 22, 26, 24 | 1.6, 0.5 | 0.1 |
| the same, without speculation | old | 99, 26, 25, 28 | 1.0, 0.3 | 0.1 |
| the same, with speculation and 9 compiler threads | old | 251, 42, 50, 35 | 1.6, 0.4 | 1.2 to 2.5 |
| 100/1000/9 | old | 128, 20, 25, 28 | 2.7, 0.5 | 0.8 |
| 50/500/6 | new | 77, 27, 41, 33 | 1.0, 0.2 | 0.1 |
| **150/1000/15** | **new** | 108, 31, 22, 22 | 2.9, 0.6 | 0 |

The last row is a later commit. It then saturated at 152,000/s, with 144 µs an event. With 50/500/6 and the new warm-up, a step to 60,000/s had 49, 45, 16 and 19 ms, and a step to 20,000/s on 40 nodes had 18, 14 and 12.

**I first chose 50/500/6,** since two runs at saturation showed no cost. Builds that take turns in one JVM showed 10%:

| inlining | CPU for an event, against 50/500/6 | C2, CPU seconds |
| --- | --- | --- |
| 50/500/15 | -0.7% | 6 |
| 150/500/15 | -5.2% | 8 |
| 100/1000/9 | -5.9% | 10 |
| **150/1000/15** | -8.1% | 9 |
| 325/1000/15 | -8.5% | 12 |
| the JDK's | -9.6% | 20 |

A node with one loop keeps 50/500/6 and does not speculate. With speculation and 100/1000/9, 40 nodes had 79 ms in the first second instead of 18, and their compilers took 9 cores, for 3% less CPU on the loops.

## The warm-up
It now also has bursts that fill a shard's windows, one idle time, two loops a node, and sales that use streams, formats, decimals and timers, and whose contexts gather.
On the small copy, with 50/500/6, for all three nodes in the first second:

| warm-up | deoptimizations | C2, ms |
| --- | --- | --- |
| old | 53 | 1,250 |
| with sales and bursts, on 12 shards | 36 | 725 |
| on 36 shards, and with the idle time | 17 | 603 |

Only with 36 shards is a node's window of prepares to one shard smaller than a shard's window of events, so that a burst can fill it. That cluster costs 5 more CPU seconds, and 40 nodes started in 47 s instead of 40.
So a node with one loop, whose code keeps all branches anyway, has the small one. The ahead-of-time cache is trained on the large one.

## Races
`last_seats` on 40 nodes still had 494 and 236 ms in its first two seconds, without a refusal. In the simulator, with nearly free CPU, its first quarter second has 23 ms, so the protocol is not the cause.
The methods of a hand-down ran about 900 times in the warm-up, and a recorded method reaches C2 only after 2,048 calls. So the busiest loop met its race in C1's code.

The training now records methods from 2,000 calls, and a node compiles them after 512. On 4 nodes of a busy machine, one run each, those methods were then compiled before the step.
C2's time in its first two seconds fell from 1.8 to 1.2 s, and rose in the warm-up from 48 to 51 s. The latency at full size was not measured by itself.

## What failed
- **Letting a backlog grow for 3 s instead of 1 after an automatic move.** In a simulated onset of the marketplace it ended 1,485 refusals in one run, and the congestion lasted a second longer. Another run still refused 949.
  Under a real overload contexts gather all the time, and `SuddenOverloadTest` missed its bound. Removed.
- **A window of 512 events instead of 128,** with twice the unanswered prepares. A closed loop of 6,000 requests then had no refusals instead of 2,596, at 121,000/s against 125,000. At 150,000/s open loop it refused 91,313 against 66,330, and collections took 20 µs an event.
  So the window does not explain the idle cores at saturation. Not changed.

## What remains
The first second is still three to four times as slow as the later ones at 100,000/s. What is compiled then is the application's own code, which nothing can run before its first request, and what the import has discarded.
