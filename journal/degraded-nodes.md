# Leaders avoid degraded nodes

[Waits for a core](core-waits.md) supersedes the measurement of stalls, and adds a rule for short ones.

## Problem
Raft replaces a leader that is silent. One that answers late keeps leading, and delays every event that touches its shards.
On three real nodes in network namespaces, at 7e05279, `status --check` passed throughout each of these:

| one of three nodes | 7e05279 |
| --- | --- |
| runs for 10 ms of every 100 | 34% refused, p99 3.3 s |
| loses 10% of its packets | 8.6% refused, p99 6.2 s; leadership kept returning to it |
| is cut from one other node | 54% refused as "no majority", and prepared contexts stayed frozen until the link healed |

The hard part is what must *not* count. The hot shard's leader is always the busiest node, a cold or overloaded cluster is late
everywhere, and a handover itself delays events. A rule that took load for a fault would chase the hot shard around the cluster.

## What to measure
Only the choices in bold were built. The others were rejected by argument.

| signal | verdict |
| --- | --- |
| Request latency by leader | The hot leader always loses, and its coordinators look slow too |
| Lateness of a timer on the event loop | A saturated loop is late as well |
| Lateness of a timer on an idle thread | Independent of load, but it misses a loop that waits for its core, and the simulator has no such thread |
| **Lateness less the loop's CPU time in that interval** | A busy loop scores 0. The price is that a loop at 50% hides stalls of up to 25 ms |
| TCP's retransmission counters | Direct, but Linux only, and blind to a proxy or a connection that was never made |
| Round-trip time | A distant or congested link, and a peer with a long input queue, look like loss |
| **Gaps between the answers to pipelined pings** | A standing queue delays all answers alike. A lost segment blocks them for 200 ms |

- The tick is random, from 25 to 75 ms. A fixed tick of 100 ms would lock onto a quota's period of 100 ms, and never be late.
- Late ticks are counted, not summed, so one pause of any length is one sample.
- A link is faulty only if **both ends** see gaps. A node counts gaps in its own ticks, so one that was paused, dead or busy sees none.
  This rule alone separates a cut from a crash, with no third-party probe. A pong also carries its sender's paused time, which excuses a gap.
- Nodes that share no shard exchange no heartbeats. A node starts to ping one that a leader search finds silent, and its
  report asks the other end, through a third node, to ping back. So an idle cluster sends nothing, and a busy node pings few peers.

## Who decides
| option | verdict |
| --- | --- |
| Each leader compares itself with its followers | Needs no metadata group. But it cannot bound the share below a third, and cannot choose one end of a cut between two cells |
| Every node broadcasts, and all compute the same answer | Quadratic exactly when all nodes are starved |
| The controller writes it into the map | Its sweep takes 3 s on 40 nodes. It also changes a format, and commits through a leader that may be the degraded node |
| **Soft state on the metadata group's leader** | Reports are pushed, and verdicts expire by themselves |

The arbiter is often the degraded node itself, and then hands over the metadata group. So its replicas hold copies of
the table, or each relapse would reset the backoff.

The handover from a node that accepts no connection became one more cause. The handover from a stalled disk stayed in Raft: it is
faster, and must work when the metadata group's own disks stall.

## Refusals before the handover
In the simulator (40 nodes, 20,000 events/s, half of them on one counter, 15 µs a message), the first version still refused 368
events under throttling and 195 under loss. A queue that is served and grows for 1 s counts as overloaded, and detection takes longer than that.
Detecting within 0.6 s would make a run of collections a fault. Raising the 1 s would delay the answer to real overload.
Instead, gaps of over 50 ms in a queue's service do not count toward that second, since an overloaded consumer never stops. Both counts fell to 0.

## Results
The simulator, as above, with the fault on the hot leader. Single runs; its p99 without a fault is 11 to 23 ms, by quarter second.

| fault | avoided within | refused | slowest request | p99 under 25 ms from |
| --- | --- | --- | --- | --- |
| a tenth of the CPU | 1.25 s | 0 | 1.5 s | 2.0 s |
| 10% of the writes lost | 1.5 s | 0 | 1.5 s | 2.25 s |
| cut from a node of another cell | 1.5 s | 0 | 1.3 s | 1.5 s |
| cut from a node of its own cell | 1.25 s | 0 | 1.1 s | 1.25 s |
| killed, for comparison | | 0 | 0.5 s | 0.75 s |

Three real nodes with TLS at 500 requests/s, through the Java client. Single runs on 32 shared cores, with a load average of about 50
from other work, where p99 was 22 to 26 ms before the fault. Every history passed the checker.

| fault | avoided after | refused | slowest request | p99 from 3 to 15 s |
| --- | --- | --- | --- | --- |
| a tenth of the CPU | 1.2 s | 0 | 1.3 s | 30 ms |
| 10% of the packets lost | 1.0 s | 0 | 1.1 s | 59 ms |
| cut, both ways | 1.0 s | 0 | 1.1 s | 11 ms |
| cut, one way | 1.1 s | 0 | 1.3 s | 19 ms |

Three runs of `opening` on 40 real nodes, from the start through the import, shared that machine with other work. All refused
requests in the warm-up, so they test the rule on a starved machine and not the latency target. Each history passed the checker.

| load average | margin of the short window | fault | avoided without a fault | the throttled node |
| --- | --- | --- | --- | --- |
| about 50 | 4 | none | none | |
| about 55 | 4 | the busiest node gets a tenth of its CPU | two nodes in the warm-up, once each, with mean stalls of 27 and 31 ms | avoided after 2.3 s; nothing refused after the onset; no second's p99 above 1.4 s; p99 35 to 110 ms from 3 s on, and 46 to 156 ms before the fault |
| about 140 | 8 | the same | none | not avoided; the whole cluster answered 1,700 requests/s |

The second run is why the short window needs eight times the median. The third is too starved to show that eight is enough.

Removing the comparison between nodes and the credit for CPU time fails all 12 simulated cases of equal starvation, equal loss and a saturated leader.

## Wrong guesses
- The first real cut also marked the *other* end as unreachable, and moved its shards when the link healed. The complaint came from the HTTP
  gateway across the cut, which is a client. A node with a silent link therefore ignores clients' complaints.
- With loss on every link, one seed in six avoided a node, because the evidence against the third link needed a report from both ends.
  Repeated gaps at one end now suffice to show that a link is not clean.
- A bound on the slowest simulated request failed at 30 ms after the handover on three nodes. The tests bound p99, as the target does.

## Open
- The gateway at one end of a cut cannot reach shards that the other end leads. It would need to forward through a third node.
- The successor of a hot shard keeps its own shards, since the balancer plans with preferred leaders.
- On 40 real nodes at 20,000/s, [most runs miss the target of 25 ms](worst-second.md#faults-the-real-shape-and-200-nodes) in their worst second, as do runs without a fault.
- The gain on virtual machines that lose CPU to steal is not measured. Stalls under 10 ms are ignored, which may be too lenient there.
