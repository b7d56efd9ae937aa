# Compiling before the load, on compact and restarted nodes

Continues [warm code](warm-up.md), [the first seconds](first-seconds.md) and [hundreds of nodes](hundreds-of-nodes.md).
All runs are single and unchecked, on 24 or fewer cores of a machine that other work kept busy. Counts and CPU times are therefore the evidence, and latencies only support them.

## Problem
A new cluster of 200 `compact` nodes refused 17,920 requests in 6 s. On separate machines, a zone's return refused requests when its nodes got their shards back: their warm-up had been waiting for an idle loop, which a follower under load never has.

## What the first seconds of 150 nodes were spent on
150 nodes on 24 cores at 15,000/s have the density and the load of 200 on 32. **C1 took 11 cores for 2.5 s, as much as all loops.** Each node compiled 400 methods, at 0.45 ms each, and all nodes did so at once.
Connections, cold caches and page faults were suspected too. The run had 6 fetches for 100 events, 2,000 page faults in half a second, and no more time in the kernel than later seconds.

Three things caused it:
- The cache was trained on 250 events, so it lacked the methods of standing access, waits and backlogs.
- The JVM compiles a recorded method only once it runs, unless it has `AOTCompileEagerly`. Only `latency` nodes had that.
- **Eager compilation had silently stopped covering the runtime.** It needs a method's classes to be initialized, and a node initialized the jars of three classes. The split into modules had moved the shard, the store, the log and the values out of those jars.

12 `compact` nodes at 100 events a second each. Compilations are for one node.

| training events | eager | classes initialized | thresholds | compilations in the first 3 s | CPU from the start to the first request, s |
| --- | --- | --- | --- | --- | --- |
| 250 | no | none | a tenth | 157 | 5.6 |
| 5,000 | yes | three jars | a tenth | 134 | 7.6 |
| **5,000** | **yes** | **all of the runtime** | **the JDK's** | 42, of which 10 in the first second | 7.7 |

The lower thresholds had been meant to help, and gathered the compilation into the first second. With the JDK's, the application's own methods are compiled over several seconds.
A private cluster in each `compact` node was not built: it needs 256 MiB of free heap, and C1 needs no profile from it.

Each node also had two full collections of 200 to 300 ms, which 7 MiB of new machine code triggers. `SweeperThreshold=100` removes them.

| 150 nodes, 15,000/s | refused | p99 in each half second, ms | C1 in the first second, cores | start + import, s |
| --- | --- | --- | --- | --- |
| bd5e4ed9, with less of the machine | 3,592 | about 2,500 for 2 s | 11 | 52 + 21 |
| with these changes | 0 | 258, 238, 108, 107 | 0.6 | 48 + 17 |

**Cost.** A `compact` node needs 6 CPU seconds to start instead of 3, and 0.8 fewer for the import. A `latency` node compiles 2,250 more methods with C1 before it is ready, and as many fewer afterwards.
Nodes with `-Dtenure.warmUpEvents=0`, such as those of tests, compile nothing eagerly.

## A restarted node
- **The warm-up pauses only while the node's own leaders are busy:** they started a request, and the loops used over 5% of a core. A follower's delay costs no request while the other two replicas are well.
- **It ends when the compilers are done.** With two loops, 1,500 of a node's 4,100 C2 compilations were still queued after the last private event. They took another 5 to 8 s of CPU.
- **The node gets no busy shard until then,** or until 45 s after it is ready.

Nine nodes of two pinned cores ran 12,000/s, and a zone of three was killed for 10 s. With the cold nodes, the first shard's return had cost two seconds with a p99 of 1.1 s.
With these rules and the paced return of leaders, the warm-up took 11 s beside the follower's work, and no second from the restart on had a p99 over 36 ms. The warm-up needs no lower priority for that.

## The paths of a busy node
Under a step, nearly every node discarded the code of its prepares at the first one-phase commit, which only a busy loop asks for, and loaded the logger at its first slow event.
One private node now always asks for one-phase commits, and the private nodes log events over 20 ms. On 3 nodes of 8 loops, in the first second of a step to 120,000/s, a node then discarded 24 methods instead of 51, and loaded 9 classes instead of 36.

## The training recorded too few branches
Nodes with several loops still discarded code for branches that the warm-up does take, such as those of a split counter. The training ran with the options of one loop, whose compiled code keeps all branches and profiles nothing.
So a method's recorded profile ended at its 2,000th call, before the first burst or move. The node's own warm-up did not repair that, since a third of its compilations end after its last event.

The training now speculates, so each new branch discards the code and enters the profile. Two clusters of 3 nodes of 2 loops ran at once, on 12 cores each, and stepped from idle to 40,000/s. Counts are for one node.

| training | deoptimizations before the step; in its first second | C2 compilations in that second | CPU of the start and the warm-up, s | p99 in each half second, ms |
| --- | --- | --- | --- | --- |
| all branches | 939; 38 | 97 | 51 | 430, 394, 171, 32 |
| **speculation** | 453; 7 | 77 | 41 | 82, 31, 25, 41 |

The loops then used 4.0 cores against 4.2, so the fuller profile costs nothing later.

The same logs showed that the warm-up's idle time had never run since a kind of batch was added before it. The first page of cache warming then discarded the two largest methods of the commit protocol on every node, and C2 compiled them again during the step.
The warm-up now waits until a private node has warmed its cache, and audits a spread subtree. `WarmUpIT` checks the counters of both.
A plan of over 2,048 contexts, as in an import, discards three more methods. One such event in the warm-up missed its deadline on cold code and a busy machine, so it was left out.

## What failed: keeping all branches more cheaply
Trap limits of 0 keep every branch, but also switch off intrinsics. Without branch profiles, C2 should keep the branches and the intrinsics. CPU is from `scripts/compare-cost`; the other columns are for one of 3 nodes of 2 loops, in the first second of a step to 20,000/s.

| option | CPU for an event, µs | methods discarded | C2 compilations | C2, cores of all nodes |
| --- | --- | --- | --- | --- |
| **the JDK's speculation** | 63.6 | 20 | 75 | 2.0 |
| `PerMethodTrapLimit=1` | 65.8 | not run | | |
| `-C1ProfileBranches` | 67.0 | 23 | 79 | 1.9 |
| that, and `-ProfileInterpreter` | not run | 16 | 66 | 2.1 |
| trap limits of 0, as with one loop | 72.4 | not run | | |

Branches were the wrong guess. What is discarded now is small, and as often by a type check. Most of the first second's compilation is of the application's own code, and of methods that the warm-up runs fewer than 512 times.

## What failed: a lower priority for the compilers
16 nodes on 12 cores stepped from 2,000 reads a second to 20,000 requests with races and audits. Two clusters ran at once, twice. The first half second had a p99 of 227 and 102 ms with the compilers 10 steps nicer, and 173 and 212 ms without.
On 3 nodes of 8 loops at 80,000/s, alternating, the worst quarter second had 254 and 456 ms with the compilers 15 steps nicer, and 205 and 436 ms without. Not adopted.

## What remains of a step
In that step, async-profiler found 10% of the loops' time in interpreted or C1 code during the first quarter second, 5% in the next third of a second, and 1.3% three seconds later. The application's own methods were 3% against 1.3%.
So no further warm-up can make the loops more than a tenth faster. C2 takes 4 to 5 cores for 0.75 s, and the backlog of that time drains only as fast as the hot loop has room.

## Two steps still miss their targets
These ran on 24 cores, beside other work and at last beside the whole test suite, with the flow control and spreading of that hour. Neither had a quiet run.

| step | training | C2 in the first second, cores | p99 of the first two half seconds, ms | refused | the busiest loop runs + waits |
| --- | --- | --- | --- | --- | --- |
| 3 nodes, idle to 120,000/s | all branches | 4.6 | 398, 984 | 48,670 | 82 to 90% throughout |
| | speculation | 3.5 | 874, 1,846 | 107,495 | 78 to 95% throughout |
| 40 nodes, 5,000 reads a second to 50,000/s with races and audits | all branches | 6.7 | 1,296, 1,052 | 3,522 | 73% or more throughout |
| | speculation, and the idle time | 2.6 | 1,199, 1,172 | 38,466 | 88% or more throughout |

Compilation fell, and the latency followed the machine's other load instead. The hot department's loop has no room to drain what queues in the first half second, and requests are refused until it has been spread.
The plain step of `opening` from 20,000 to 50,000/s on 40 nodes had a worst p99 of 53 ms, already before these changes.

**A new client is still cold under TLS.** The load generator's dry run has no TLS, since a client holds no key for the stub nodes. In its first second it then compiles 620 methods instead of 300. That was not changed.
