# JVM options of a node

## Problem
The main job's figure is p99 latency in the worst second, so one long collection decides it. But 400 nodes
must also start on one machine within a minute, and fit in its memory.

All figures below come from 32 shared cores with a load average of 40 to 90 from other work. They rank the
options and overstate every duration.

## The collector
Four nodes, a tenth of the catalog, 2,000 requests/s for 25 s: the main job's load per node. Three alternating
runs from one imported state, heap limit 768 MiB. Pauses are safepoints, summed over the nodes.

| collector | pauses over 5 ms | longest, ms | peak resident, MiB | CPU, s |
| --- | --- | --- | --- | --- |
| Serial, growing from 64 MiB | 152, 148, 145 | 74, 66, 52 | 268, 280, 260 | 117, 118, 128 |
| Serial, 16 MiB young, tenuring after 1 | 99, 122, 72 | 32, 46, 22 | 305, 286, 288 | 125, 125, 129 |
| G1, 5 ms goal, 2 threads | 91, 95, 95 | 69, 36, 48 | 560, 501, 595 | 116, 123, 119 |
| ZGC, 1 thread | 0, 1, 1 | 5, 9, 10 | 744, 807, 827 | 119, 128, 137 |

Request latency could not separate them: p99 ranged from 21 to 377 ms for one configuration. G1 was expected to
approach its pause goal and missed it at nearly every pause. Only ZGC leaves room for a 10 ms target, so it became
the first `latency` profile, at 6% more CPU. It fills whatever heap it has: with the import, the peak was 898 MiB
for about 120 MiB of live data. The profile gives it two threads, which was not compared with one.

The `compact` profile (Serial, C1, 160 MiB) ran the same import and load in 234 MiB, with 58 MiB live. Its
four nodes had 12 full collections; one took 259 ms, long enough to risk an election. So it is not the default.

## Start-up
CPU seconds per node until a cluster of four is ready, three alternating runs:

| profile | no AOT cache | with the cache | resident, MiB |
| --- | --- | --- | --- |
| `latency` | 4.3, 4.5, 4.1 | 3.9, 3.8, 3.3 | 167 |
| `compact` | 2.2, 2.6, 2.5 | 1.8, 1.8, 1.7 | 93 |

The cache gains less than expected. picocli and ASM are compiled for old Java versions whose classes it
cannot hold, and the compiler threads take more than half of a start. With method profiles in the cache, C2 used
0.85 s of a 2.7 s start, so the caches are now recorded without profiles. Recording under a real workload was
tried once and gave an empty file; three nodes shared its name. Profiles of a real workload remain untested,
and may shorten the warm-up: in one import and replay, C2 used 24 s of a node's 51 s.

One run of 400 `compact` nodes: ready after 42 s, 112 MiB each, and 0.85% of a core each when idle.

## At full density: the compiler matters more than the collector
With 40 JVMs on 32 cores, C2 used 1,070 CPU seconds in one import and replay, against 700 for all event
loops together. So the options were compared again at that density: 10 nodes on each of six 8-core machines,
a quarter of the catalog, 5,000 requests/s for 20 s. One run each; the machines differ by up to 2x.

| options | import, s | C2, CPU s | p50 / p99, ms |
| --- | --- | --- | --- |
| ZGC, default C2 | 40.8 | 220 | 24 / 629 |
| Serial, default C2 | 34.3 | 269 | 101 / 2,757 |
| Serial, C1 only | 13.6 | 0 | 21 / 67 |
| Serial, C2 with little inlining and no loop optimization | 13.3 | 42 | 5 / 29 |
| the same, compiler threads at the lowest priority | 15.4 | 47 | 9 / 40 |
| ZGC, that C2, lowest priority | 27.1 | 60 | 20 / 133 |

Then four collectors with that C2, each on all six machines in rotating order. p99 in ms:

| collector | runs | median |
| --- | --- | --- |
| G1, 48 MiB young, tenuring after 1 | 53, 38, 26, 30, 63, 41 | 40 |
| Serial, 96 MiB young | 142, 40, 28, 32, 38, 48 | 39 |
| Serial, 16 MiB young | 60, 52, 46, 32, 49 (one start failed on a port in use) | 49 |
| generational Shenandoah | 183, 175, 48, 98, 315, 126 | 150 |

Choosing by pause length alone was the wrong guess. The concurrent collectors sweep through the whole heap,
so they pay page faults and cache misses, and their threads compete for cores that are already taken. G1
equals Serial and avoids its full collections, so the `latency` profile is now G1 with the cheaper C2.
On a machine that runs one node for weeks, default inlining may be faster in the end; that was not measured.

## Profiles in the AOT cache
A rolling restart under load showed seconds of backlog whenever a new JVM took over a busy shard. The test:
3 nodes restarted on imported data, idle for 6 s, then a step to 5,000 requests/s. Two alternating runs on a
busy machine; p99 in ms for the first four seconds:

| cache | first run | second run |
| --- | --- | --- |
| classes of a start only | 1914, 1373, 886, 207 | 1694, 1105, 691, 47 |
| recorded under 8 s of traffic, with method profiles | 837, 298, 13, 25 | 1069, 484, 32, 21 |

The `latency` cache is now recorded under the registration example's traffic, which adds about 20 s to a
build. The hope was that the JVM would compile the recorded methods while idle. It does not: the gain comes
from classes that are already linked and from profiling that is skipped.

## Compiling a leader's code before the node leads
JDK 25 does compile recorded methods while idle, with the experimental `-XX:+AOTCompileEagerly`, but only once the
classes that a method uses are initialized. A node therefore initializes all classes of the runtime as it starts.

The test: 3 nodes on one 8-core machine at 6,000 requests/s. One restarts every 20 s, with the options in
rotation, and gets a third of the shards back 10 s after it is ready. p99 in ms of the worst second of that return:

| options | restarts | compiler CPU until then, s |
| --- | --- | --- |
| the cache alone | 531, 334, 359, 429 | 3.1 to 3.5 |
| **eager compilation** | 127, 121, 161 | 4.0 to 4.2 |
| the same with `-XX:+SkipTier2IfPossible`, so straight to C2 | 253, 150, 166, 149 | 4.3 to 4.9 |

One return of each eager variant fell outside its 20 s and is not listed. C2 code loses because the recorded profiles
miss branches: 45 deoptimizations in the first second sent those methods back to the interpreter. What remains is the
linking of call sites that the cache cannot hold (type switches, method handles), and the application's own code.

Not built: returning shards one at a time does not help the hot shard, whose node leads no other. A private
warm-up cluster inside each node would need a built-in application and a second disk and network. It was built later, and also trains the cache: see [warm-up.md](warm-up.md).

## A resident heap
Young pauses took 12 to 45 ms although only 3 MB survived. Each collection promotes into old regions that were never touched, and a
first touch costs 3 to 22 µs per page on a virtual machine. 40 nodes at 20,000/s, one run each; the host took 61 to 448 CPU seconds from these
runs, so they compare pauses and not latencies:

| options | median pause in successive steps, ms | longest, ms | at 60,000/s: median, longest |
| --- | --- | --- | --- |
| G1, 192 MiB young, 2 threads | 43, 30, 22, 17, 14, 7 | 61 | 20, 78 |
| the same, pre-touched, 6 threads | 14, 10, 9, 7, 8, 9 | 30 | 10, 31 |
| G1, 40 MiB young, 4 threads, no survivor space | 6, 6, 6, 5, 4, 4 | 56 | 9, 61; four times as many pauses, and refusals |
| Parallel, 128 MiB young, pre-touched, 4 threads | 11, 6, 4, 4, 3, 3 | 69 | 5, 13 |
| ZGC, pre-touched | none | | refusals; without the AOT cache it also took 25 s to warm up |

In a direct comparison on a quiet machine, the parallel collector saved 5 to 8% of the loops' time at 55,000 and 65,000/s, and 1 to 2 ms per pause. It was not chosen, because it stops a node for
every old collection, which a long run needs: 55 to 62 ms with only 42 MB live, and more as the data grows. The profile now pre-touches the heap and has 128 MiB young and 4 threads. A node is then about
900 MiB resident from the start, instead of 450. On 25 nodes, generational Shenandoah was again the worst, and more inlining again cost more compilation than it saved.
