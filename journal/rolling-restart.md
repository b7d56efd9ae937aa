# Rolling restarts under load

[Leaders by load](leaders-by-load.md) supersedes the request to retain a hot shard.

## Problem
Growing from 20 to 40 nodes, restarting each and draining to 30 at 20,000 requests/s refused 3,231 requests, with
a p99 of 146 ms. TLS handshakes explained [most of the slow seconds](separate-machines.md). The refusals came within 3 s,
and the one slow second that remained afterwards (827 ms) was the hot shard's return to its restarted node. That JVM gets
a third of all events at once, with little of a leader's code compiled and an empty cache. [Eager compilation](jvm-options.md)
shortened the backlog and did not remove it.

## Options
- **A longer return delay.** Not built. The node of a hot shard leads no other, so it learns nothing by waiting.
- **The controller adopts whichever leader it sees.** Not built. It cannot tell a failover from a planned transfer that is
  still under way. Its rates are also lost for 20 s whenever the metadata leader restarts, which a rolling restart causes.
- **The leader asks to retain a hot shard.** Chosen. It knows its own rate, and whether its preferred leader was changed
  on purpose. It asks 2 s before the return is due and not at once: the balancer then gives the restarted node other shards
  without a delay, and must not do so before that node has been healthy for about 10 s.

Two more changes keep the hot shard on a warm JVM:

- The balancer tried a node's shards in the order of their ids. Moving the hot shard to an idle node also lowers the sum of
  the squared loads, so it could undo the retention. It now tries the lightest shard first.
- On SIGTERM, the successor was chosen by rotation, and could be the node that was restarted just before. Heartbeats now carry
  the uptime. A restart can be shorter than the 1.5 to 2 s after which a peer counts as dead, so liveness could not tell.

## The rehearsal
40 processes on seven 8-core machines, about 75% busy, at c4d3209 with `--batching-delay-us 3000`. The p50 was 31 ms, the p99
94 ms, and 10,564 requests were refused.

- **The refusals were the test's own fault.** Each machine restarted its nodes by a timetable, 6 s apart, once `status --check`
  succeeded. A restart took 6 to 7 s on those busy machines, so several waited and then saw the same healthy status. Two nodes that shared
  five shards stopped 0.6 s apart, and every refusal named those shards. Restarts must be serialized by one party.
- **The hot shard's own handover cost one second with a p99 of about 160 ms,** like that of any other node.
- **Growth gave the hot shard to a JVM that was 14 s old,** and the p99 stayed between 115 and 170 ms for 12 s. The replica balancer
  preferred a follower's replica only within one pair of nodes. When the limit on concurrent moves left only the leader's, it moved that,
  and the destination inherited the leadership. It now waits for the next pass instead.

## Result
On 40 machines of 4 cores at 2de1e1b, with one restart at a time, nothing was refused and the p99 was 39 ms. Two of 415 seconds had a p99
above 100 ms (111 and 195 ms), and the worst second of the growth had 81 ms. Early TLS connections, eager compilation, parallel commit and the changes
above all lie between this run and the one that refused 3,231 requests, so no gain is isolated. The simulator and the balancer's model test each rule.
