# A long queue counted as a dead leader, a stalled disk or a cut link

**Found by** the developers, in simulated overloads without a fault. Leaders timed out or handed their shards over, and a slow node was sent reports and probes through relays.

**Cause.** Heartbeats, completed syncs and pongs wait in the loop's queue, and their timeouts included that wait.

**Fix.** Raft and the link monitor ask [one failure detector](../failure-detector.md), whose keepalives are answered below that queue. A disk's timeouts exclude the time by which the loop's own ticks were late.

**Cost.** On a node with several loops, one that is stuck in a task loses its shards after 1.5 s instead of 0.4 s. A leader that runs, but has dropped a group without saying so, is replaced after up to 0.7 s.

**Tests.** `ElectionTest.nodesWithLongQueuesKeepTheirLeader`, `SlowNodeTest` and `KeepaliveTest`.
