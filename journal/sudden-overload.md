# A sudden overload

## Problem
Four known issues remained after [one bound on running events](one-bound-on-running-events.md) and [the client's limiter](client-limiter.md): sixfold overload on slow nodes, starved nodes,
round trips above 1.2 s, and many clients or keys. Counting the simulator's packets by type showed that most of the damage is done in the first second.

Figures are simulated unless stated, from one to eight seeds. The base case has five nodes at 1 ms a message, a capacity of 170 events/s, and 1,020/s offered. Each event assigns 3 of 500 counters.

## Sixfold overload
Commits in the fifth second. Each row includes those above it, unless it is dropped.

| change | commits | why |
| --- | --- | --- |
| before | 7 to 16 | 518 events started in the first second, and then waited for each other |
| a window that starts at 8 and doubles (dropped) | 21 to 34 | 298 still started with a window of 4: slow events and "silent" shards left it, and were replaced |
| a *busy* loop, whose own work delays its ticks by 15 ms, keeps its number of events and evicts none | 87 to 99 | |
| the same from 8 ms | 116 to 120 | |
| its long iterations are no stall of its queue | 116 to 129 | Refusals began after 3 s, as in a failover, and now after 1 s. Recovery halved |
| a client's permits halve every 250 ms; measured together with slices of input | 152 to 156 | 256 saved permits for each shard lasted 4 s, and a fifth of the CPU went to refusals |

The final code has 144 to 151. Two changes cost some of it. A window of at least 16 instead of 8 is needed where other shards' prepares make the loop busy, and a busy loop still replaces events that are decided.
Another restored the margin, from 134 to 156 to 147 to 158: a shard is silent only after four mean round trips, if that exceeds 100 ms, so slow shards cause fewer searches.

## Fourfold overload with immediate retries
At 100 µs a message the capacity is 2,000/s. The second second had 800 to 1,250 commits: the first refusals opened the client's window, and the 9,000 requests that it held arrived only to be refused.
It now refuses what it has held for 100 ms while the shard refuses. That second has 1,500 to 1,850, the first 1,350 to 1,500, and the six together 88 to 92% of the capacity. There is no election, and the second second after the overload is normal.

Three real nodes, each pinned to one core of a machine with a load average of about 60, on loopback with syncs of 1.2 ms. `opening` with three retries, single checked runs:

| offered | answered, by scheduled second | unknown; elections | first normal second |
| --- | --- | --- | --- |
| 60,000/s for 6 s | 33,080, 13,652, 25,581, 27,727, 30,008, 29,661 | 0; 0 | 1 s after the surge |
| 110,000/s for 5 s | 51,941, 16,619, 19,606, 24,227, 12,455 | 0; 0 | 2 s after it |

The capacity is about 29,000/s. The second run answered 86% of five seconds' capacity, but the generator fell behind, so that was spread over up to 7 s. It does not show the target of 80%.

## Heartbeats behind input
Timers run after an iteration's input, so a leader with 400 ms of input was deposed. Running ticks in mid-iteration was not built: they would count silence from sockets that are not read yet.
Instead the loop flushes after each 150 ms of input, and tells its peers that it is busy. They treat that as they do a large message that is still arriving. With a slice of 50 ms,
the notices took all the CPU of nodes that handle 100 messages a second.

## Starved nodes
Six nodes are paused for 80 ms of every 100, for 20 s. Eight seeds each:

| CPU for a message, and rate | before: commits; seeds with an unknown outcome | after |
| --- | --- | --- |
| 4 ms, 1,000/s | 8,900 to 11,900; 3 | 4,100 to 5,800; 1 |
| 2 ms, 6,000/s | 8,400 to 11,100; 7 | 6,400 to 7,800; 1 |
| 10 ms, 1,000/s | 2,000 to 3,200; all, with 1,066 to 1,941 | 1,000 to 1,350; all, with 223 to 563 |

"Before" includes a defect that [degraded one of these nodes](core-waits.md), so it overstates the gain. **The goodput halved.** These events need one shard, so the simulator charges no more for one than for its refusal.
Shrinking to 4 events on a loop whose iterations take 400 ms, and holding requests for less time, did not end the unknown outcomes, and were dropped. One seed at 10 ms still has leader timeouts.

## Long round trips
The limiter's horizon now includes the network's round trip: that of a request which was acknowledged after 250 ms without any answer, and so queued behind nothing. A rise to 1.5 s refuses nothing.
A rise to 2.5 s refuses some requests for a few seconds. Two versions failed. Measured for each shard, the estimate took the shared uplink's queue for distance, and left outcomes unknown.
Extending the freshness of contact by it sent requests into a partition.

## A standing queue
A queue that did not empty for 3 s was overloaded at a wait of 100 ms, which a closed loop of 3,000 requests reaches on a noisy host. The bound is now the 400 ms of a growing queue.
That this caused the refusals seen in such runs is inferred: their causes were not recorded.

## Count
| named constants | 174a0edb | now |
| --- | --- | --- |
| windows, queues, hand-downs and resends on a node | 50 | 32 |
| the client's limits | 11 | 13 |
| waiting, ranks and marks | 25 | 22 |
| moves of contexts | 14 | 26 |
| all | 100 | 93 |

These are the numeric constants of the files with those jobs, so 100 differs from the review's 93. Gates and carried grants are not included. **The goal of a third is missed.**
The node's flow control had 19 mechanisms at 174a0edb and 14 before this entry, and now has 16, with the busy loop and its notice. The client has two more rules. Main code: 47 lines removed and 298 added.
`ShardLinks` and `RetryTimer` stay in `commit`: they address envelopes and detect failures, and `flow` must not depend on either.

## Open
- **A thousand clients can sustain an overload.** Each probes a slow leader every 100 ms, and queries three replicas every 40 ms. At 20 µs a message, a surge recovered within 2 s. At 100 µs it never did, with 15,600 unknown outcomes and no election.
  Backing off from unanswered probes and queries left 2,700, and was not kept, since it slows a failover. Next: read members' sockets before clients'.
- **Keyed calls** beyond the rate at which a shard can log refusals still end unknown.

## A light client after one refusal
With permits that start at 0, one overload refusal made a light client refuse its own requests for a second. `simulate lists 920121` at 55c87083 showed that, 88 ms after its faults had healed.
A first refusal now grants four permits, and each executed request still earns two. With that change alone the seed passes at that commit. A lasting overload gets no further ones, since its refusals never pause for a second.
