# Fast failover and idle cost

## Problem
Failover within 500 ms needs a heartbeat about every 100 ms. An idle node must use under 1% of a core.

All figures come from a throwaway driver that ran only replication, on real sockets and disks: each node
hosted 6 replicas and had 4 peers. The 32-core virtual machine was busy with other work (load average 27–119), which
inflates CPU times.

## First version: one timer, and heartbeats that share a write
We guessed 40 µs per write or wake-up, so 0.35% of a core. That was wrong by several times. A node that has never
had load runs this code in the interpreter: a tick with no I/O took 0.3–0.4 ms, and one with four writes 1.3–1.6 ms.

| variant, 6 nodes | event loop, % of a core | wake-ups/s |
| --- | --- | --- |
| Heartbeats on every tick, 12–20 s after the start | 2.35, 2.27, 2.11 | 56 |
| Idle groups on every fifth tick, alternating with the above | 1.42, 1.33, 1.15 | 26 |
| The same, a minute after the start | 0.66 (whole process 0.76) | 19 |
| The same, after load has compiled the code | 0.27, 0.31, 0.26 (whole process 0.32–0.34) | 20 |

Aligning all nodes' ticks to the wall clock also cut wake-ups (1.36, 1.12 and 1.15% against 2.77, 1.77 and 1.39%, alternating in
processes that were still warming up). We did not keep it: hundreds of nodes on one machine would all run in the same millisecond.

## Decision
Idle groups slow down by a factor of 5. On its own that makes their failover take 2 s, so a search for the leader,
which a client starts after 100 ms of silence, restores the normal timeout. The 1% target is missed during roughly the
first 40 s of a node that gets no load.

## Failover
From SIGSTOP of a node under load until all its groups had a new, established leader: 339–417 ms, median 387 ms, in 15 runs.
An earlier series of 12 gave 346–480 ms.

The timeout has no random part. The follower that times out first is refused by the other, which still has a leader,
and the second then wins at once. If both start together, the one with the shorter log or the higher address yields.

With 40 JVMs compiling under 60,000 entries/s at a load average near 50, the first 12 s had 2 needless elections in one
run and none in another, among 80 groups. The 35 measurement windows after them had none.
