# One failure detector, below the loop's queue

## Problem
Clients, routers, Raft and the link monitor each had a timer for silence, and each timed messages that wait in the same queue as requests. So a slow node looked dead, and was sent more messages for it.
Raft had two patches: a notice that a busy loop sent after each 150 ms of input, and longer timeouts on a node whose own ticks are late. Neither covers a queue of tasks, a slow batch, or a loop that has lost its core.

**Wrong guess:** that this explained the 255 elections in four minutes on 18 healthy machines. Their counters show no leader timeout outside the power loss. Every election was a handover.
The detector matters in an overload, and to clients.

## Options
Only the choices in bold were built. The others were rejected by argument.

| who asks, and when | verdict |
| --- | --- |
| Keepalives on every connection, periodically | 1,000 clients and 200 nodes would exchange two million a second |
| A subscription, after which the node pushes | A client whose requests are cut would still hear the node until the subscription expired |
| **A caller polls while it waits, and 100 ms without any message send one request** | No timer, no listener, and no traffic while messages flow or nobody waits. A gap between polls counts 100 ms at most, which excludes the caller's own stalls |

| who answers on a node with one loop | verdict |
| --- | --- |
| An I/O thread for such nodes too | It costs [0.7 ms of p50](packets.md#the-budget), and 40 more threads on one machine |
| A second connection with a thread of its own | Twice the handshakes, and it shows nothing about the connection that carries the requests |
| **The loop, as it reads the frame, and unasked every 100 ms of a long input** | One task of 300 ms looks like a pause, as it did before. The unasked keepalives cost a write for each connection that has had no other |

| how Raft finds a live node that does not lead | verdict |
| --- | --- |
| A long timeout for the group | Too short for an overload, or too long for a lost resignation |
| The keepalive reports the lateness of the loop's timers | It needs a marker task in each loop, and a second request before the first answer means anything |
| **The node's heartbeats are the clock** | They leave on the same tick as the group's. If one arrives alone, the node is not merely late. It needs no new message, and works with version 8 |

The keepalive has one bit for each loop, in place of a progress count: the answering process knows better whether a loop is idle or stuck, and one answer serves all loops at both ends.
A loop is stuck after 1 s in one task. Requests and answers are payloads of the acknowledgment frame, which version 8 ignores, so nothing depends on the active version. A node of version 8 is judged by its messages.

## Results
Simulated, one seed. Six nodes, 200 counters, one client, 20 s of load, and no fault. Clients and flow control are those of the start, so the columns show this change alone.

| slow nodes; cost of a message; requests/s | before: unknown; disk handovers | Raft asks the detector | and a late loop is no late disk |
| --- | --- | --- | --- |
| 1; 10 ms; 1,000 | 140; 2 | 58; 2 | 58; 0 |
| 1; 20 ms; 1,000 | 75; 2 | 0; 2 | 0; 0 |
| 1; 2 ms; 6,000 | 396; 2 | 159; 0 | 159; 0 |
| 6; 10 ms; 2,000 | 314; 0 | 71; 0 | 178; 0 |
| 6, paused for 80 ms of every 100; 10 ms; 1,000 | 197; 0 | 65; 0 | 48; 0 |
| 6; 30 ms; 1,000 | 1,032; 5 | 934; 5 | 1,220; 0 |

With six slow nodes no leader changes. In the first two rows the slow node's queue exceeds 5 s, so that it sends nothing for that long, and its healthy followers replace it.
Part of the gain is that a leader sends no entries to a follower that has not replied for 600 ms, which the busy notices had prevented. A slow node received a quarter of the replication messages.
It falls behind in exchange. With the simulator's cache of 8 KiB it then needed 100 to 260 snapshots, where it had needed none. A real cache is eight times the window, so that should change little there; it was not measured.
With the clients on the detector too (6e64b5ae), the fourth and fifth rows had no unknown outcome, and 4,406 and 2,950 commits instead of 1,712 and 1,159. The last row still had 360.

In `ElectionTest`, nodes whose messages take 700 ms each lost their leader before, and keep it. Failover is unchanged: those tests still bound a crash by 500 ms and a one-way cut by 700 ms.
Safety depends on none of this: confirmations count rounds, and the rule for old disks counts replies.

Real processes on a busy machine, single runs. Times are in ms.

| test | result |
| --- | --- |
| `chaos`, 3 nodes of 7 loops, faults of 5 s: the slowest request | pause 485, kill 534, partition 435, inbound only 677, outbound only 405. None refused or unknown |
| One or two of three nodes upgraded from 3c12e536, and ten pauses: the longest time for two commits | 412 to 911 for an old client, and 382 to 921 for a new one, at a load average of 80. One pause hit no leader |
| `chaos`, three overloads of 3 nodes on 4 cores, before and after Raft used the detector | No election in either. 2,258, 5,091 and 7,932 commits a second before, and 2,480, 4,677 and 6,914 after |

So no real run here showed a gain for Raft, and one run cannot tell whether the lower rates are a cost. The unasked keepalives were not measured with 1,000 real clients.

## Pacing is not why a request takes more than its round trips
On 18 machines at 20,000/s, the typical request took 21 ms at a median round trip of 2.8 ms. **Wrong guess:** that the write and iteration pacers add the difference.
In that run's samples the median write interval was 0 on 17 servers, and 0.25 ms on the hot one. The median wait for a core was under 0.3 ms on 14, which keeps an iteration's minimum at 0.5 ms or less.
But round trips are skewed, and a sum of several tends to the sum of their means. Those were 3.1 to 6.8 ms for the servers that were not starved, and 4.2 and 11.3 ms for the two senders, against medians of 1.8 to 5, 2.8 and 9.3.
A sender's, two between servers and a sync come to about 17 ms. Nothing was changed.

## What could not be deleted
- **The extension of timeouts.** Full collections stop a whole process, its I/O thread too, for 400 to 800 ms [on all nodes at once](transport-cost.md#a-burst-cost-a-leader-its-majority). It starts from a lateness of 100 ms instead of 50, so that ordinary steal does not slow a failover.
- **The link monitor's pings.** A lost segment is a gap of 200 ms, which the detector's own interval of 100 ms and a round trip can reach. Both ends must see a one-way cut, and the end that still hears has no silence.
  The detector decides instead whether an open gap counts. That took the probes through relays to the slow node of the second row from 25 to none, and the reports from 144 to 14.
- **Slices of input.** They lost their task, and still flush replies within a long iteration.
