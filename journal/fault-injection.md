# Fault injection on real processes

**Problem.** The simulator shares no sockets, files, threads or JVM pauses with a real node, so the
guarantees also have to be shown from outside. The tests must give the same verdict on 2 cores as on 32.

## Where a fault is injected

| option | verdict |
| --- | --- |
| Packet filters, device mapper, a preloaded clock library | Not tried: they need privileges or native code |
| A proxy in front of each node | Not tried: an extra hop and extra CPU in every measured run |
| Decorators of `Network`, `Disk`, `Scheduler` and `Workers` behind a flag | Chosen. They are absent without the flag. They do not exercise TCP's behaviour in a partition, or the kernel's after a failed sync |

Signals and damage to files come from outside. The log is damaged by comparing it with an earlier copy:
segments are preallocated and reused, so a random offset or the end of a file is usually not live data.

The first network decorator decoded commit messages without their cluster tag, and stopped a node.

## Causality instead of timing

Application code can neither sleep nor read a clock, and a threshold would be flaky. The tests suspend
events instead:

- **Overlap.** Worker threads block inside their runs. Each event then either runs or is queued, and the
  number that run is the overlap.
- **Rounds.** With grants held at the coordinator, all five participants log theirs: one parallel round.
  With prepares and decisions held at the participants, the client is still answered: one more round.
- **Hops.** Fetch results are released one at a time, and every access table is empty in between.
- **The paused holder.** A coordinator decides in the task in which its last grant arrives, so no signal
  can be timed to precede that. The grants of the one large event are held until participants report
  10,000 contexts, and then the process is stopped.

A failover repeats steps, so a failed trial during which a term changed was at first replaced, up to 19 times. That could also hide a wrong result, and each test now runs once.

Confining the suite to two cores of a busy machine exposed two faults of the tests. Changing the faults
node by node released decisions that the coordinator had sent meanwhile. And a fixed burst did not fill a
shard before its first events expired, so that test now sends until it is refused.

## First results

Six nodes, C1 only, `scatter`, list appends at 100/s, faults of 1 s, one run, on 32 cores with a load
average near 70 from other work. Round-trip and sync times were not recorded. No violation.

| faults | refused | slowest request |
| --- | --- | --- |
| pause, kill, partitions, flapping, empty, old, corrupt and torn disks | 0 | 294 to 582 ms |
| stalled disk, full disk, failed sync | 0 | 16 to 118 ms |
| paused holder | 0 | 735 ms; 557 ms among the writers of its contexts |
| lost majority of a shard | 410, and 4 unknown | 9.0 s |
| 10,000/s of additional load | 528 | 8.5 s |

- A client that sends its first request to a shard without a majority waits almost its whole deadline
  before it refuses. That is within the guarantee, but slow.
- The overload run, which predates the admission window, collapsed: 509 commits/s, 10 shards changed their
  term, and only 2,044 of 8,546 refusals said `overloaded`.
- When the six nodes together got about 0.4 of a core, restarting one node already caused refusals, and
  the slowest answer took 9.6 s. No history was wrong. The tests' rate was halved to keep a margin to the
  10 s deadline, which no run had missed.

Registration on four nodes at 500/s, `ownership`, with faults of 5 s, on the same machine: three pauses,
a kill and a partition refused nothing, and their slowest requests took 358 to 583 ms. A lost majority
left 56 outcomes unknown, the last of them sent 0.8 s into the fault. The cluster was healthy 3.8 s after
the last node was launched from a power loss. An independent checker accepted the history.

## The rows that missed their bounds

**`defective-code`: 1.6 s.** The endless loop looked guilty, since it burns a core for 8 s. The collector's log showed instead eight full
collections in 1.1 s, on a heap that held 25 of 768 MiB. G1 runs four before it fails an allocation, and the event's 16 GiB array was requested twice:
any exceeded limit was taken for a lack of steps, and the run was repeated with more. Now only exhausted steps repeat a run, and
rewritten code refuses an array above 64 MiB before allocating it. Metering a run's allocated bytes was not built: it counts garbage too,
so it would refuse correct events. An event that fills the heap gradually, or through a library call, still causes one round of full collections.

**Power loss of all nodes: 36 s.** This was a misreading. That figure runs from the start of the outage, which itself cost 24 s of requests
(484,552 at 20,000/s), and the bound of 30 s runs from the return of the last node.

**`node-loss`: 1.1 s. The cause was not found.** We suspected the rebuild or its handovers. In 60 simulated losses on 8 nodes, the slowest request
took 307 to 368 ms at the failover, at most 26 ms during the rebuild and at most 19 ms after the empty node returned, so the protocol has no such wait. On 7 real nodes
at 2,000/s it took 401 ms. The 40-node run shared its cores with other work, and this row lasts five times as long as the others, with
both remaining replicas needed for every commit. That would explain it, but is not shown.

## A starved client misses the deadline

60 compact nodes and their clients got about 3.5 cores of a busy machine. They passed a power loss, a lost node, a paused holder, an old
disk and a lost metadata majority at 500/s, with a slowest answer of 9.3 s. With 20,000/s of additional load, one client reported its 9 s
timeout after 10.005 s, which is a violation. We blamed the scheduler. But seven nodes under 57,000/s of additional load failed in the same way, at 10.031 s.

The client ran all its queued submissions as one loop task. Once it refused most requests itself, immediate retries kept hundreds of
thousands in that queue, and neither replies nor timers were handled during one pass. It now runs 1,024 for each iteration of its loop. The same
seven-node run then met the deadline, once. Its additional clients committed only 36/s, on 2,800 contexts that they all write.

## The full-size tables, again
Before parallel commit, early refusals and the array limit, one `ownership` run on shared cores missed 1 s for `defective-code` (1,622 ms) and `node-loss` (1,146 ms), and
a lost majority left 500 to 780 outcomes unknown. On an idle machine both placements now meet the bounds in every row of one faulty node, and a lost majority left none unknown. The cause of the
`node-loss` figure was never found; it did not recur in either run.

The first overload run on 40 nodes [missed the deadline](client-failure-detection.md) by 42 ms. The second, after that fix and at 135,000 instead of 165,000 requests/s because the sustained
rate had turned out lower, met it. Its goodput is low because the additional writes take three exclusive units on three shards, and because the retrying clients share the cores.

The first 200-node run ended when its paused node received a termination signal, at the moment that the shell which had launched the run exited. The run was repeated in its own session.
