# An independent check of the promises

The project's tests were written together with the protocol, so they can share its blind spots. This
check was written afterwards, separately from the product and its tests. Like them, it is a model's
work. It has its own application, recorder and checker, which are not in this repository.

## Promises and how each was checked

| promise | check |
| --- | --- |
| An acknowledged event survives crashes, and a minority of lost or old disks | Every committed write is in the state that is read after a final kill of all nodes |
| Commits and rejections are strictly serializable | No cycle of write-read, read-write and real-time edges, over fields, entries, exact counters and key ranges |
| A refused or rejected event never takes effect | Every value that anyone reads names a committed request |
| An answer comes within 10 s | Every call and look-up |
| `unknown` means lost contact, and can be resolved | It overlaps a fault, and look-ups from any client or node end in an outcome that the other checks accept |
| A request takes effect once | No write overwrites itself, and blind increments sum to the commits |
| An idempotency key has one outcome | Concurrent and later copies, by Java and HTTP, get equal answers |
| Escrow changes no result | A quota of 5 is never exceeded, each rejection had 5 possible holders, and counter, size and set agree |
| Ownership has no cycle, and an event uses only what its target owns | No snapshot or set of simultaneous edges has a cycle; each rejection and each accepted path is justified |
| A deleted context is gone, and its id is free | Each read of a final field belongs to an incarnation of that time |
| Follow-ups and timers run once, not early, and not after a cancellation | Deliveries equal committed sends less cancellations; each rejected one is one dead letter |
| A move is atomic, and a drain loses nothing | The checks above hold while contexts move, and after the drained node is wiped |
| A deployment switches all events at one instant, and refuses an incompatible jar | The switch is a vertex in the graph, between the command's start and end |
| A backup is one cut, with timers and outcomes; a corrupt one is refused | The restored state is a read in the graph, during the command; keys are repeated there |
| Every connection is authenticated, by role | Missing, wrong and foreign tokens fail, and so does the client's token for `deploy` |

## Method

Five node processes with eight shards serve about 450 requests/s, open loop, once for each placement.
Every write stores its request's unique token and returns the previous one. Events touch up to four of
40 contexts. The load includes a hot counter, two quotas at their limit, rarely written fields with
standing access, range reads, opposite edges sent together, and deletion with re-creation.

Each run injects these in a random order, about 2 s apart:

- two nodes killed; two paused; all killed, with half the boot markers lost;
- rotating one-way partitions, held commit messages, and disk and clock faults, on two nodes at a time;
- three nodes cut off for 11 s while a fourth restarts;
- an empty and an old disk, while one other node is paused and another has missed the last writes;
- a drain to a new node, during which another node is killed.

Moves run throughout, and the deployment and the backup start together with a random fault.

## Counts

At commit 9b29537, on a busy 32-core machine over loopback, no check had a violation.

| placement | requests | committed | rejected | refused | `unknown` answers, all resolved |
| --- | --- | --- | --- | --- | --- |
| `ownership` | 33,888 | 25,983 | 4,001 | 3,904 | 215 |
| `scatter` | 31,872 | 24,793 | 4,197 | 2,882 | 306 |

Together they had 6,892 HTTP exchanges, 11,837 repetitions of a key and 253 moved contexts.

Five earlier runs, with 207,000 requests, had no wrong answer either. Two of them shared the machine
with a 40-node benchmark. Those had 514 and 8 answers later than 10 s, and `unknown` answers outside
the injected faults; the first did not finish.

## The checks can fail

Each run corrupts its own history in 14 ways, one answer at a time, and the matching check must fail.
Three bugs were also planted in the product:

| planted bug | result |
| --- | --- |
| Escrow ignores pending holders | 21 escrow violations in 6,732 requests |
| An unverified replica votes | 15 serializability violations, among others, after one old disk |
| Writers do not recall standing access | **Missed at first**, probably because no shard read one field 32 times between two writes. With more concentrated reads: a stale read |

Two checks were wrong at first. One did not accept an edge from a context to itself as a cycle. The
other counted the time for which an HTTP request's own node was paused, unless the request began during
a pause of any node. It now subtracts the pauses of exactly that node.

## Findings

The random runs found no wrong answer. Findings 1 to 4 came from reading the code for a schedule that
breaks a promise. The first three were reproduced before their fix.

1. **A dirty read, fixed.** A final field has no guard; only its context's header has. A leader that
   could not replicate deleted a context and created it again. Another node, planning a deletion, fetched
   a key range without the header, and cached the uncommitted field under the committed header. After
   the failover it returned a value that never committed. A fetch of fields now brings the header.
   `CachedConstantTest`.
2. **A false cycle, fixed.** Reversing an edge between two `ArrayList` fields in one event was rejected
   if the addition was flushed before the removal. The last flush now adds edges after all removals.
   `OwnershipTest`. A removal in place still does not count for a direct assignment in the same event,
   which the manual now says.
3. **An unresolvable request id, fixed in part.** An unsent request with an idempotency key reported
   `unknown` with epoch 0, so its look-up was "expired" in any cluster older than about seven minutes.
   It now has the last known epoch. `ClientProtocolTest`. A client that has not heard from the shard
   for minutes must still retry with the key instead.
4. **A late first HTTP answer, fixed.** A node's first HTTP request waited up to 2 s for probes of all
   shards before its 9 s timeout began. One run showed 10.8 s, on a starved machine.
   `GatewayConnectionIT`.
5. **Slow recovery, open.** A backlog on the hot units outlasts the faults. Requests were refused with
   "deadline exceeded" for 7 to 12 s after the last fault, and p99 took up to 14 s to return to normal.
   Meanwhile `deploy` can starve: in one run it was refused four times in 67 s. No promise is broken.
   Other load on the machine makes these times uncertain.
6. **Limits of HTTP, now documented.** A paused node cannot answer its own connections within 10 s.
   A look-up of a request without a key, after its outcome was delivered, can answer `refused` for a
   read and `unknown` for a write.

## Not checked

Loss of unsynced writes, since the page cache survives a kill; snapshots of large shards; five replicas;
TLS; `recover`; and the expiry of outcomes on real processes. Safety was checked at hundreds of requests
per second, not at the registration load.
