# MicroRaft or our own Raft

## Problem
Replication needs failover within 500 ms, cheap idle groups, one sync for all groups of a node, and safety
when a replica returns with an empty or old disk. MicroRaft 0.9 was the candidate library.

## Measurement
A throwaway program ran three MicroRaft nodes in one JVM, with no disk and an injected round trip of 3.4 ms.
Its heartbeat settings are whole seconds, so the injected clock and executor ran 20 times faster: a heartbeat
every 50 ms and a timeout of 300 ms.

| question | result |
| --- | --- |
| Does scaling the clock give a fast election? | Yes: a new leader after 301–315 ms in 4 runs. Its first commit came after 558–585 ms, with a wiped follower to catch up |
| What does one append in flight cost? | p50 4.2 ms for a lone entry; 6.0, 4.9 and 5.8 ms with an entry about every 0.4 ms |
| Idle traffic | 78–80 messages/s per group, each group on its own timers |
| An entry is on A and B; A is cut off and B is wiped | C was elected with B's vote and **the acknowledged entry was lost, in 4 of 4 completed runs**. One more run hung until its 60 s timeout, and one failed before the wipe |

We expected the timeouts to be the obstacle, and they were not. The wiped replica is. Curing it means changing who
may vote, which acknowledgments count, and lowering a follower's match index, all of which are internal.

## Decision
Our own implementation. The cost is that its safety is ours to test (`replication-safety-tests.md`). It also
allowed fuzzy chunked snapshots, pipelining, and commits that do not wait for the leader's disk.
