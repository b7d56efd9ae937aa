# The client's window, and suspicion without messages

Supersedes the timers of [client failure detection](client-failure-detection.md), and [the client's limiter](client-limiter.md).

## Problem
A client suspected a shard after 100 ms of silence. It then probed the leader, queried every replica each 40 ms, and added relays. With 100 clients on slow nodes, 99% of what the clients sent were such messages, and nothing committed.
Its limiter counted acknowledgments in the last second, so a silence or a longer round trip emptied the window. Any `overloaded` reply throttled a shard, even one about a third shard. Keyed calls bypassed it.

Figures are simulated unless stated, mostly from one to three seeds. "Starved" is the load of `StarvedNodesTest`: 20,000 requests in 20 s, with the given CPU time for each message.

## Design
| job | before | now |
| --- | --- | --- |
| Is the node alive? | silence of the shard, and a lag estimate | the connection's failure detector |
| Does it lead? | a probe every 100 ms | it says so itself. A probe is repeated after 0.5, 1 and 2 s, and the third starts a search |
| Search | all replicas each 40 ms, slowed by the lag | each 200 ms, and each second for a live replica that owes two answers. A new leader already answered the queries that it had denied |
| Queues before the leader | a window of 20 counters, and a flag to enforce it | `RequestWindow`: one measured rate, times a horizon. Large requests weigh more |
| Refusals | permits, for calls without a key | `RefusalThrottle`, for all calls, and only for the shard's own queue or a saturated leader |
| Held requests | three waits | one wait, and a longer one with a key |
| Resends | two budgets | one budget. A loaded shard gets copies 3 s later, unless it was suspected meanwhile |

Five controllers became four, and probing by lag is gone from the router too. The code is not shorter: keyed calls have a queue of their own, and the main classes grew by about 170 lines.

- **A keyed call needs no fresh contact.** Unsent, it would be `unknown` too. It needs an epoch, which stays valid for 5 s.
- **A retry by `withRetries` may be refused by the client.** The shard has refused the same call before, which is a true outcome of it. Any other keyed call is held for 1 s, and then sent without its payload.
- **A client that is idle for under 5 s does not ask for the shard's generation.** An outage, a forced recovery and its reconciliation would all have to fit into that time.

## Each change
Each row includes those above it. Cells are committed / unknown.

| change | starved, 2 ms, 100 clients | starved, 10 ms | starved, 2 ms, 6,000/s |
| --- | --- | --- | --- |
| before | 0 / 5,535 | 832 to 1,120 / 361 to 618 | 7,218 / 0 |
| the detector, the new window, one resend budget | 10,003 / 1,010 | 496 to 892 / 511 to 842 | 4,133 / 2,270 |
| a loaded leader's keepalive replaces the probe; its copies wait | 15,016 / 0 | 1,555 to 1,631 / 25 to 55 | 6,870 / 73 |
| with the nodes' new flow control | | 1,321 to 1,618 / 203 to 452 | 6,200 / 1,003 |
| a saturated leader's delay is no round trip | | 2,016 to 2,157 / 0 in 14 of 20 seeds | 8,074 to 8,207 / 0 |
| with Raft on the detector, a window of at least 4 and a wait of 100 ms | | 2,423 to 3,295 / 0 in 55 of 60 seeds | |

A rise of the round trip to 2.5 s refused 415 of 15,000, and now none. A stall of all nodes for 1 s, and a step from 10 to 20,000/s at a round trip of 25 ms, refuse nothing, as before.

## A thousand clients at four times the capacity
Five nodes at 100 µs a message, with keys and `withRetries` of 1 s. Before, at 200 µs and 8,000/s, 51,196 of 52,800 calls were `unknown`, and it never recovered. Now there are only refusals, no election, and the second second after the overload is normal.

| event | capacity | goodput | bound |
| --- | --- | --- | --- |
| assigns 3 counters | about 3,000/s | 1,760 to 2,000, 63% | 79% |
| assigns 6 counters | about 1,780/s | 1,200 to 1,490, 73% | about 87% |

**The target of 80% is missed.** Only its shard can refuse a key, and the simulator charges a refusal like any other message. Of 50,000 messages a second, replication takes 10,500 and the calls 12,000, which leaves 79% of the commits for 3 counters.
In a steady second, probes, queries and copies are under 1% of the messages. The rest of the gap is on the nodes: 21 to 24 commit messages for an event instead of 20.6, and nodes that lead two shards waiting for those that lead three.
At the onset, light clients resent 13,600 requests that only queued. A probe's answer now says that requests queue, which left 4.

## What failed
- **Resending by the latency of the last answer,** of the shard or of the whole client: 3,700 to 10,200 copies remained, since a light client sees its first slow answer too late.
- **One horizon of 1 s:** half the goodput at 4 ms, and unknown outcomes in 18 of 20 seeds at 10 ms. At 300 ms the window collapsed. A saturated leader keeps 500 ms.
- **Counting requests and not bytes:** calls without a payload raised the rate, and full ones then flooded a slow uplink.
- **Sending those calls only within the window:** one shard's share of a slow uplink became too small for them, and 223 were `unknown`. They bypass it unless the leader is saturated.
- **Keeping the overloaded state for a second after the last local refusal** shortened the slowest request by 0.8 s, and ended no unknown outcome. Dropped.
- I first blamed the nodes for the unknown outcomes at the onset. One shard's first, slow answer had raised the estimate of the round trip, and so opened the windows of all others.

## Cost
A leader that is cut off from its peers alone is left when it steps down: the slowest request takes about 590 ms instead of 400. Kills and pauses cost the same as before.
Six real nodes on a busy machine, 1,000 requests/s, one checked run; the slowest request, in ms:

| pause | kill | partition | inbound | outbound | peers only | flapping |
| --- | --- | --- | --- | --- | --- | --- |
| 439 | 422 | 383 | 627 | 433 | 838 | 1,322 |

In twelve simulated seeds, flapping reaches 1,050 ms before the change and 1,120 after it. After an overload, a light client's next request to each shard can wait 150 ms for a keepalive.

## Open
- Nodes that handle 100 messages a second leave up to 92 of 20,000 outcomes unknown in 5 of 60 seeds. With keys, 7 to 35 are unknown at 2 ms, where the refusals alone nearly fill the nodes.
- Callers that repeat refused keys at once, and not by `withRetries`, multiply the refusals. With three such retries from a thousand clients, no outcome is unknown, but the goodput falls to between 2 and 27%, and recovery takes 4 s or more.
