# Gathering contended contexts at their common ancestor

Replaces the colocation of [contention backlogs](contention-backlogs.md). [Returning](returning-moved-contexts.md) is the way back.

## Problem
A marketplace's checkout writes a product's exact sales count, a seller's next invoice number and a ranking whose keys contain that count. The three live on up to three shards, and a few of each are hot.
On 40 nodes at 10,000 requests/s, 54% of `steady` and 50% of `flash_sale` were refused from the first second on, with 10 of 32 cores idle.

`tenure hot` showed waiters 2 s old, one at its attempt 711. The simulator shows the same with no CPU shortage: on 20 nodes the busiest loop was 35% busy while half the requests were refused.
So the cause is the protocol. An event takes only one shard's units last, and holds a hot unit of a second shard for two replication rounds. Its queue then moves once a round trip.

Colocation should have ended that, and had three faults:
- **It was late.** It needed 16 waits of one pair in 250 ms, or events that were 200 ms old. By then the queues of all hot units had joined.
- **It chose the lower shard id.** Contexts moved several times, and ended on shard 1 while the fee account and some rankings stayed on shard 5. Every checkout still needed two shards.
- **It moved one context without its members,** so a product's page then read two shards.

## Options
The figures are from the real code in the simulator, with 7 µs charged for a message, 30 µs for a run and 5 µs for a socket write. The load is `flash_sale` at 10,000/s, on 12 nodes with a tenth of the data.
Each is one deterministic run. The first second starts from a cold placement; a wave makes other products hot every 1 or 2 s.

| | p99 of the first second | p99 of the waves | refused |
| --- | --- | --- | --- |
| Colocation (20 nodes) | 3,266 ms | not reached | half |
| **Gather at the dominator after two obstacles** | 113 | 31 | 0 |
| and hand down at any wait, marking the whole context for all events | 35 | 28 | 0 |
| the same, gathering after one obstacle | 36 | 28, with twice the moves | 0 |
| hand down at any wait if the plan writes two other shards, without a mark | 173 | 37 | 0 |
| the same, with a mark that applies only to such plans | 61 | 35 | 0 |

A mark for all events is fastest here, but sends a registration's plain enrollments to a hot department's loop after one wait of a swap. The prototype measured 6 to 20 ms for that.
The narrower mark gained nothing in the waves, and was removed.

**Counting obstacles gathered the wrong contexts.** In `last_seats`, 1% of the anchored events met an obstacle, mostly because a rejection became a commit and so needed a third shard.
Two a second were enough to move 98 contexts to the university's shard in the first second, away from their quotas, which then followed. The slowest request rose from 28 to 67 ms.
So a context has a score, which an obstacle raises by 4 and any use lowers by 1, and a repeated prepare counts only after two plans that were stale in the anchor's units. `last_seats` then moves nothing, also with its hot loops 94% busy.

### Telling every node
A mark is kept by each node, and was learned only by queueing. So after a gathering, each node's first writers still held the context across round trips, beside the anchored events. A trace of one wave showed that most waits were of that kind.
Now the unit's shard tells all shards. These runs are harder: 20 nodes, disks twice as slow and 1.6 times the CPU cost.

| | p99 of the first second | p99 of three seconds with two waves |
| --- | --- | --- |
| No broadcast | 552 ms | 115 ms |
| When a unit first reaches 8 conflicts | 227 | 78 |
| When a context has been gathered, which also evicts its cached copies | 107 | 61 |
| **Both, without the eviction** | 133 | 48 |
| Both, with the eviction | 111 | 45 |
| After a gathering, which waits until a context's obstacles span 15 ms | 175 | 60 |

The last row was meant to stop moving an auction's highest bidder, who is hot for only 10 ms. It halved those moves, and delayed the others.
The broadcast now waits until three shards contend for the unit, so contention within a shard or between two sends none.
With its hot loops 95% busy, `last_seats` went from 58 to 38 ms.

### Less work on the dominator's loop
With twice the CPU cost on 12 nodes, that loop was 97% busy in a wave. It ran a handed-down checkout three to four times: once, after each fetch of a cold product, and after the prepare of that product's shard.

| | p99 of two seconds with one wave | busiest loop in the second after it |
| --- | --- | --- |
| Before | 349 ms | 97% |
| The reply to a handed-down request names the routing context's home. Clients had kept sending a gathered product's reads to its old shard | 335, with half the hand-downs | 96% |
| **and the event brings what its sender has fetched** | 54 | 80% |

The prototype sent the sender's cached copies. Those are older than the anchor's, and a registration's caches are warm, so only what the event itself has fetched is sent.

## Decisions
- **The destination is the shard of the two contexts' nearest common ancestor.** The prototype took the target's, but events with different targets and common members would pull those back and forth.
  **The event's dominator was wrong too.** In a registration that is the university, so under `scatter` all hot departments met on one loop. In the simulator `last_seats` then had 5,057 refusals and a p99 of 484 ms,
  which is worse than no moves at all (none, 225 ms). At each department's shard it has none and 128 ms. The marketplace is unchanged, 49 against 54 ms, since its ancestor is the root.
- **Destinations are totally ordered,** by the ancestor's level and then by shard. A context that is held by an earlier one asks for the other side's contexts instead. One above 4 MiB precedes every ancestor, and one above 12 MiB never moves.
  Under the implicit root the lower of the two shards is chosen, so unrelated contention does not meet on shard 0.
- **The home shard runs the move.** Its run reads only its own store, and a stale plan costs no fetch.
- **Everything that the plan writes on the two shards moves,** apart from the routing context, and an owner of up to 8 members takes them along. Cold contexts that come along return.
- **Waits at the routing context** count with a threshold 16 times as high. The prototype ignored them, which would leave two hot accounts that pay each other apart.
- **A wait behind an event with a rank marks nothing.** That includes every move.

## Cost
Connected contention ends on one loop. The reads of the gathered contexts go there too.

## On real nodes: the target is missed
40 nodes on 32 cores, syncs of 0.8 to 1.4 ms, single checked runs of `flash_sale` for 5 + 9 s from a new cluster:

| | offered | refused | busiest loops |
| --- | --- | --- | --- |
| Colocation | 10,000/s | 50% | 89, 53% |
| Gathering, with 2.3 cores of steal | 10,000/s | 53% | 91, 52% |
| and the broadcasts and the sender's fetches | 10,000/s | 47% | 91, 55% |
| the same | 5,000/s | 3%; p99 908 ms | 82, 37% |

Those short runs are mostly compilation. Longer ones of `steady`, with fewer fetches for each request:

| offered | result | busiest loops |
| --- | --- | --- |
| 10,000/s, colocation, 5 + 8 s | 4,793/s answered, 54% refused | 86, 57% |
| 10,000/s, 5 + 30 s | 8,805/s answered; 8.5% refused once warm; p99 771 ms | 97, 33% |
| 5,000/s, 5 + 20 s, 2 cores of steal | refusals only in the warm-up; p99 61 ms | 72, 30% |

**The simulator's costs were too low.** The convoy is gone, but the root's loop is full at about 9,000 requests/s of `steady`, and at 5,000 of `flash_sale` on new JVMs. In the simulator it serves over half of the reads, and runs a handed-down checkout two to three times.
A profile of that loop is flat: runs take 27 to 40%, in code that the optimizing compiler has not yet reached, and nothing else over 8%. On 5 nodes of a busy machine, of its time in runs of checkouts, 40% is for first runs, 37% follows a stale plan and 23% a fetch.

I guessed that a saturated destination gathers too much, since its delays look like obstacles. With that loop 99% busy in the simulator, a fourfold threshold raised the refusals from 883 to 8,391. So it gathers too little, if anything.

What is left to try: prepare the sender's third shards without a first run, or run the anchor's queue as one batch.

## Tests
`GatheringTest`, `ColocationIssueTest`, `ContentionBacklogTest`. `ContentionRefusalsTest` now commits 20,000 events a second on 200 contexts without a refusal.
