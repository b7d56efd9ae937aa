# The roofline of the main job, and the distance to it

## Correction
The analysis below, which rules out 200,000/s on 40 processes, is wrong. Two prototypes (`journal/prototypes` at 61bcef0) show why.

| claim below | prototyped |
| --- | --- |
| Messages and syncs cost 122 µs an event | 20 to 30 µs at 200,000/s. The 37 µs is the price of waking a sleeping peer; in a paced loop a write and its read cost 9.5 µs. With 50 µs of work the skeleton sustains 190,000/s |
| A run and its commit cost about 150 µs | 10 to 25 µs on three replicas, with rows and a plan that is encoded once; 21 to 39 µs where nothing batches. That prototype has no I/O, failover or undo |
| Collections and cores set the p99 at 20,000/s | The shared disk does: [on a tmpfs](pacing.md#the-tail-is-the-disk) every second's p99 is 6 to 9 ms |

The last row was corrected again: [the wait was for cores](log-io.md), between the operations of a sync. [An event's cost](event-cost.md) has the current profile.

The budget of one request at 20,000/s on 40 nodes, from profiling runs whose histories were not checked:

| stage | skeleton | measured | why |
| --- | --- | --- | --- |
| the load generator and its client | | 0.7 ms, estimated | It sends every 0.3 ms, and its one thread is 62% busy |
| everything but the disk, that included | | p50 3.4 ms, p99 7.4 | Six hops. An iteration takes about 0.2 ms and waits about 0.06 ms for a core |
| one sync on a majority of 2.2 shards | 0.6 ms a sync | 1.0 ms a sync; adds 2.6 ms to p50 and 11 to p99 | 40 logs share about 4,000 flushes a second |
| total | p50 3.3 ms, p99 5.4 | p50 6.0 ms, p99 19 | |
| the loops' CPU | 411 µs | 830 µs, of which 240 in the kernel | Each iteration handles two or three messages on a core whose caches another process has just used |

So 8 ms in the worst second needs a disk for each node or far fewer syncs, and, for any margin, a cheaper event.

## The first analysis
40 nodes on 32 virtual cores with one disk. The unit costs are measured, here or in [CPU per event](cpu-per-event.md) and [log syncs](log-syncs.md).
The counts follow from the protocol, and the products are estimates.

## What an event needs
Under `ownership` an event has one coordinator and 1.1 participants.

| resource | per event | unit cost | limit |
| --- | --- | --- | --- |
| messages between leaders and the client | 5.3 that someone waits for: request, reply, and a prepare, a grant and a commit per participant | about 37 µs for an unbatched write, wake-up and read | 196 µs, so 163,000/s with no other work |
| replication | shared by the events of one iteration: up to 16 writes and a sync per node | 110 to 160 µs of CPU per sync | at 4 ms iterations 10,000 syncs/s, of the disk's 20,000 |
| running the code | one run of 35 KB of allocation | 43 µs with warm caches, 100 µs cold | 740,000/s and 320,000/s |
| the hot shard's thread | 32% of the events | 35 µs; about 18 with its subtrees [spread](load-spreading.md) | 89,000/s and 174,000/s, if that thread did nothing else |
| latency | two round trips between processes, one replication round, and the client's own round trip | a round averages 3 ms on the shared disk | a p50 of about 5 ms at any rate |

Log bytes never came near a limit.

With 40 nodes, messages between leaders hardly batch. A node that starts 20 events in an iteration still writes to about 13 peers. At that batch size those messages take
about 85 µs per event, replication 37 and a warm run 43. That is 165 µs, against the 160 µs that 200,000/s allows. **That target is beyond this design with 40 processes on
32 cores**, before any replica has applied anything. It would need batches of several times the node count, which is tens of milliseconds at 5,000 requests/s per node, or shared memory between the
processes, which would speed up only the test machine.

## Each bottleneck in turn

| bottleneck | change | record |
| --- | --- | --- |
| The C2 compiler | less inlining, an AOT cache | [JVM options](jvm-options.md) |
| Cache misses of runs | read-ahead | [CPU per event](cpu-per-event.md), 1 |
| Wake-ups and syncs | a batching delay, a sync pause | the same, 2 and 7 |
| Collapse under a backlog | a larger young generation; windows and throttles | the same, 3; [metastable overload](metastable-overload.md) |
| Two replication rounds | staged plans | [parallel commit](parallel-commit.md) |
| Page faults in collections | a resident heap | [JVM options](jvm-options.md) |
| The hot shard's thread | optional spreading; still the limit by default | [load spreading](load-spreading.md) |

## Trade-offs as built

| question | options | result |
| --- | --- | --- |
| Where to coordinate | the student's shard, or the department's | Coordinating cost the hot leader 80 to 135 µs per event in two profiles, and taking part 35 µs. At the department, one thread would end the job near 30,000/s. In the simulator, `--disable escrow`, which hands every enrollment down to it, sustained 10,300/s against at least 80,000. So events go to their first argument, and are handed down only for a unit that escrow cannot share |
| Shards per node | one or two | At most 6% of the loops' time, and no latency. Two let a cluster double |
| Batching delay | 0 to 6 ms | No gain at 20,000/s. At 60,000/s, 4 ms instead of 1.5 saved 28% of the CPU and added 9 ms to p50. The delay follows the rate |
| Rounds | two, or one with a staged plan | At 20,000/s, p50 fell from 12, 17 and 12 ms to 9, 12 and 7 in three noisy runs. The loops' time rose by 1 to 7% |

## The distance that remains
At 65,000/s on machine B, an event takes about 350 µs: 276 in the loops, 33 in the log threads, 24 in the compilers, 15 in the generator and 6 in
collections. That is twice the estimate above. The rest is followers' applying, validation, the access table and snapshots, each 5 to 10% of
a loop, and mostly cache misses at 250 ns each. The hot leader's thread is 92% busy then, and it limits the rate before the machine does.

At 20,000/s the p99 is set by waiting for a core and by young collections of 5 to 15 ms, not by the protocol.

Not tried: two event loops on a node, one pass over each event at the hot shard, and an access table without an object per claim.
