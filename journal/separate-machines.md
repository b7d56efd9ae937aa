# Separate machines

The first runs off loopback, on virtual machines with TLS. The figures are in docs/separate-machines.md.
Nearly every configuration ran once, and up to four clusters ran at the same time, probably on shared hosts. One run at
10,000/s had a p99 of 72 ms on machines that had given 37 ms at 20,000/s, so a factor of two means nothing here.

## Packets were the cost, and not round trips

TLS worked at once. But 20,000/s on 40 machines of 2 cores had a median of 40 to 60 ms, at a round trip of 2 ms.
The machines were 80% busy, half of that time in the kernel. A node's JVM used 0.5 cores, and the user-space tunnel that
carries the machine's traffic 0.7, for 16,000 packets/s. An ICMP round trip under that load had a p99 of 19 to 35 ms.

| commit | cores | placement | change | p50 ms | p99 ms | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 1aa9f56 | 2 | ownership | | 40 | 3,322 | 29,478 |
| 1aa9f56 | 2 | ownership | batching delay 2 ms | 46 | 167 | 0 |
| 1aa9f56 | 2 | scatter | batching delay 4 ms | 65 | 130 | 0 |
| 6c7c22f | 2 | ownership | CUBIC | 39 | 3,684 | 20,786 |
| 6c7c22f | 2 | scatter | CUBIC, commit notices delayed by 20 ms | 62 | 157 | 0 |
| 6c7c22f | 4 | ownership | CUBIC | 22 | 85 | 0 |
| 9732753 | 2 | ownership | read-ahead | 30 | 1,868 | 4,717 |
| 9732753 | 4 | ownership | read-ahead | 17 | 37 | 0 |
| 9732753 | 4 | ownership | read-ahead, batching delay 1 ms | 23 | 46 | 0 |

- **Wrong guess:** the kernels use BBR, which paces thin streams. CUBIC changed nothing, and was not kept.
- **The unneeded round trips were fetches.** Each of 40 nodes has to meet each of 30,000 sections, so half of all events
  missed the cache: 711,000 fetches in 700,000 events. Read-ahead cut that to 14,000.
- **More machines do not help the hot shard.** Its leader gets 32% of the events. With more peers, fewer of their prepares
  share a packet: at 1aa9f56, 20 machines refused nothing at 20,000/s and 40 did. 400 nodes refuse some even at 10,000/s.
  Only a design that combines prepares on the way, or gives coordinators a share of the counter, would change that. Neither was tried.

## A restarted node stalled for a second

A rolling restart had a second with a p99 of 0.4 to 1.7 s for more than half of the nodes. The handover on SIGTERM looked
guilty, but the first spike came 13 s after the first restarted node was ready, when it got its shards back. A follower has two or
three peers, and a leader needs all 39, so a new JVM did 37 mutual TLS handshakes at once on its event loop.

With TLS, a node now connects to up to 64 others once it is ready, one every 100 ms. Of six restarts on 40 machines, one then had a second
above 100 ms (827 ms). On one machine with 30 nodes, the worst second fell from 178 to 80 ms and from 736 to 186 ms. Other
commits lie between the compared versions, a larger young generation among them, so the gain of this change alone is not isolated.

In these runs, the hot shard also went back to its restarted node after 10 s, when that JVM had compiled none of a leader's code.
See [jvm-options.md](jvm-options.md#compiling-a-leaders-code-before-the-node-leads).

## Bugs that only these runs found

The run on 200 nodes passed at its third try.

- **A node exited during an import** on 200 nodes, twice (fixed in 8720442). A run waited for a worker, the node lost the shard's leadership, and the read of the
  application version threw a cache miss, which nothing caught. The seeded scenarios use a runner without versions.
- **A long replay could not resolve its unknown outcomes.** It looked them up only after the run, and 845 of 966 had expired
  in the ten minutes since a power loss. That run failed. The load driver now also looks them up during the run (e761f9c).

## Resident memory rose for 30 minutes, without a leak

It rose by 1.6 MiB a minute on average. The collector's log of one node showed no old collection in 20 minutes, because the heap was far below its limit. Forced
collections on three nodes, in minutes 22, 25, 27 and 29, left 52.4, 53.3, 54.1, 54.2; 54.7, 54.6, 54.8, 54.8; and 52.7, 53.1, 52.9, 53.1 MiB.
The first series would also fit a leak of 0.3 MiB a minute. Its number of objects fell, and the other two are flat.

The `opening` generator saturates after 7 million requests, so long traces alternate 60 s of it with its inverse. That has a flaw: after an
outage, the inverses of the refused requests are rejected. Up to 89% of a second's requests were, which lightened the load on the replaced machines.

## Failing seeds

| commit | seeds | failures, all of progress |
| --- | --- | --- |
| 1aa9f56 | 400,000 | 4 in `lists`: two shards handed an event back and forth after a context had moved |
| 8720442 | 100,800 | 2 in `graph` that created a member and reached the deadline, which pass since fbeb40e; and seed 3943 |
| f48d19a | 100,000 | `graph` seed 3943, [since fixed](cluster-map-as-a-goal.md#that-deletion-rule-was-wrong) |

## Runs without a figure

Four overload runs on even traffic were stopped before their export, so they are unchecked. An import of 20,000 students into 200 nodes with
400 shards on 8 cores failed at a load average of 213; that is the run in which the two nodes exited.
