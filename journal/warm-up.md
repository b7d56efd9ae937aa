# Warm code before the first request

## Problem
On 40 nodes, the first seconds of a step to 20,000 requests/s had a p99 of 90 to 240, 25, 40 and 25 ms, while 40 C2 threads
competed with the loops for half a minute. That was with an AOT cache that the build trained on the benchmark's own
application, and that the distribution did not have. See [jvm-options.md](jvm-options.md) for the earlier steps.

## Method
The machine had 32 cores and a load average of 30 to 200 from other work, so latencies were useless, and everything below is a count or
a CPU time. Four new nodes with their logs on a tmpfs import a tenth of the catalog, idle for 3 s, and get 2,000 requests/s: the main job's load per node.
Figures are per node, for the 11 s after the step. They come from `-Xlog:jit+compilation,deoptimization,class+load` and the threads' `schedstat`.
The loop's CPU per event could not rank the variants: these nodes ran without pacing, and took 700 to 900 µs in every second of every one.

## Options
One run each, unless a cell has a range. "All branches" is `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. The last column is what a
node used from its start until 3 s after it was ready and warm.

| cache | private events | all branches | C2, ms | C2 compilations | deoptimizations | classes loaded | CPU before, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none, as 0.1.0 was distributed | 0 | | 2,061 | 549 | 92 | 55 | 5.5 |
| trained on this workload, as 0.1.0 was measured | 0 | | 684 | 232 | 18 | 21 | 6.1 |
| generic | 0 | | 1,313 | 420 | 23 | 20 | 6.2 |
| generic, compiled straight with C2 | 0 | yes | 579 | 155 | 0 | 20 | 8.0 |
| generic, compiled straight with C2 | 4,000 | yes | 292 | 84 | 1 | 10 | 18.6 |
| none | 20,000 | | 481 | 95 | 8 | 12 | 30.7 |
| **none** | **20,000** | **yes** | 299 | 54 | 1 | 6 | 32.4 |
| generic | 20,000 | yes | 254 | 54 | 0 | 10 | 27.1 |
| generic, no customization of method handles | 10,000 | yes | 274-303 | 61-77 | 1-3 | 0-2 | 20-25 |
| the same | 5,000 | | 465-486 | 102-114 | 9-11 | 1 | 19-22 |
| **the same** | **5,000** | **yes** | 283-325 | 63-69 | 1 | 0-1 | 20-23 |

The bold rows are the defaults without and with a cache. What is left is the application's own code, which no generic workload can reach, and
methods of the runtime that run less than once per event.

Two other applications, for 10 s: the bank at 2,000 requests/s, and TPC-C at 400. The workload was not changed after these runs.

| C2 compilations / deoptimizations | bank | TPC-C |
| --- | --- | --- |
| no cache, no private events, the JDK's speculation | 566 / 55 | 406 / 23 |
| generic cache, all branches | 391 / 3 | 369 / 3 |
| the same, and 10,000 private events | 53 / 1 | 29 / 2 |

### A cache alone is not enough
JDK 25 stores profiles and no code. It compiles the recorded methods with C1 at the start, and with C2 only under traffic. A generic cache
left twice the C2 work of one that was trained on the benchmark, which is how much the earlier figures flattered.
`-XX:+SkipTier2IfPossible` compiles them with C2 at once, and with all branches it does not lose to deoptimization as it did before. It was not chosen.
It gains nothing once private events run, and a node that restarts under load would presumably interpret hot methods during 4 s of C2 work.

### A private cluster in the process
Only running the code links its call sites and fills the compiled ones. So a node starts three more `NodeServer`s in its own JVM, with real sockets
and logs, and sends them a mix of requests for a built-in application. The simulator would have been cheaper, but it would teach the compiler the wrong
`Scheduler`, `Network` and `Disk`, and leave Netty and the log's I/O cold. The application has the shape that the programming model encourages: a root, subtrees with escrow counters, and shared members.
That is also the shape of the registration example, which is why the bank and TPC-C were measured.

- **After readiness, and only while idle.** A restart must not wait for it, and real traffic is the better warm-up. Idleness is the CPU time of the real loop, because a follower or a
  node in a bulk import starts few requests.
- **`cluster start` waits from 16 nodes on.** Otherwise an import would follow at once and pause the warm-up, on the clusters whose compilers lack cores.
- **The application's class loaders are retained**, because unloading a class discards the compiled code that refers to it. For the same reason `NmethodSweepActivity=0` keeps
  code that has not run for some collections. Both follow from how HotSpot works; neither loss was provoked.
- **Memory returns.** A node had 12.0 MB of live heap and 64 open files after a warm-up, and 12.5 MB and 64 after a start from the cache without one. It stays 20 to 35 MiB more resident.
- The method handles of the real application are created first. That was not measured by itself.

### All branches
C2 replaces a branch or a receiver type that its profile lacks by a trap, and every application has some that the built-in one lacks. With trap limits of 0 it compiles them all.
From start to end of a run, a node then deoptimized 31 times instead of 352, most of those before the step.

**It costs throughput.** In 120,000 private events, the loops took 6 to 11% more user CPU, in five pairs of simultaneous runs. It is on because the worst second is the main figure, and the first second had
65 ms of C2 per node with it and 160 ms without. On a cluster that is limited by CPU, `-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4` restores the JDK's default.

**It broke exceptions at first.** C2 also takes a reached trap limit to mean that an implicit exception is hot, and throws a preallocated one. A division by zero in a compiled method
then rejected its event without a message, and a bug in the runtime would have had no stack trace. The JDK's default does the same after a few such exceptions.
`-XX:-OmitStackTraceInFastThrow` prevents both, and `CompiledExceptionIT` fails without it.

### Method handles
The JDK generates a class for each method handle at its 128th call, on the calling thread: nine on each node after the step.
`CUSTOMIZE_THRESHOLD=-1` removes them. The loops' user CPU was 348 and 326 µs per private event with it, and 357 and 329 without.

### The priority of compiler threads: not changed
Four cold clusters ran at once at a load average of 136. Their compiler threads got a policy before the step. Times are in ms.

| policy | loop's wait for a core | C2 compilations | longest time to a safepoint | p99 in seconds 7 to 11 |
| --- | --- | --- | --- | --- |
| default | 6,557 | 384 | 3.5 | 39-52 |
| `SCHED_BATCH` | 6,537 | 398 | 8.4 | 40-57 |
| nice 19 | 4,527 | 362 | 16.4 | 202-775 |
| `SCHED_IDLE` | 4,031 | 308 | 6.2 | 31-161 |

A low priority shortens the loop's wait, but the requests were no faster, as in an earlier run with nice 19. A starved compiler leaves code slow when speed is needed, and can hold
up a safepoint. This is one noisy run each. With 30 ms of compilation per node and second, there is little left to gain.
The compile thresholds were left alone too: 5,000 events leave as little to compile as 20,000.

## At full size
Two runs of 40 nodes, at load averages of 146 and 90, with 10,000 and 5,000 private events. The counts were those of four nodes: 314 and 293 ms of C2 per node, and 4 and 1 deoptimizations.
The starved clusters missed every latency target, and the first refused a fifth of its requests. `cluster start` took 55 and 39 s.
A warm-up adds about 14 CPU seconds per node with a cache and 25 without, so on 32 free cores it should add about 18 and 30 s.

Each node still generated 6 classes in the first second, over 7 to 14 ms, when its `PrepareWindow` first filled. The window of a private cluster of six shards is too large to fill.
Sending every fifth batch at once was expected to reach more such paths, and linked no more lambdas (99 against 102), so it was dropped.

## Where the cache is created
The recorded run is the warm-up without a node. It took 18 s on the busy machine, against about 20 s for the registration traffic. It has no HTTP endpoint, so a node loads
a hundred more classes from jars. A `compact` node needed 1.6 to 2.1 CPU seconds and 105 MiB to start, against 1.3 to 1.8 and 96 in 0.1.0; other changes lie between the two.

- **In the distribution's archive:** impossible, since a cache fits one JDK build.
- **Before the first node starts:** a small cluster would wait 18 s for what the private events achieve anyway.
- **By each node, in the background:** a second JVM can exceed a container's memory limit, and a container forgets the result.
- **Chosen:** by `scripts/build`, and in the background by a distribution's first `cluster start`. An installer can run the script itself. Two first starts at once by a user
  who cannot write to the installation ran one training, and the next start mapped its cache from the user's cache directory.

## Connections
Nodes connected to each other in advance only with TLS. They do so without it too, one peer every 100 ms. This was not measured by itself.

## The first access profile
`tenure hot` on 40 loaded nodes raised p99 to 300 to 500 ms for three seconds, in each of three runs. Every node loaded Jackson and compiled at the same moment, on a machine with ten idle cores.
The warm-up therefore profiles its private cluster once. On three nodes, the first profile then cost 0.3 s of CPU a node outside the loop, against 0.85 s (single runs).
