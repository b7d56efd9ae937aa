# An event across shards survives `recover` in part, and nothing lists it

**Found by** a reviewer, from the source. In the simulator, the loss of 40 random graph events on one of two shards left a broken ownership edge in 96 of 150 runs, and nothing said so.

**Cause.** `recover --accept-data-loss` rolls back one shard's log, and the other shards keep their parts of the lost events. A shard forgot an event once it was applied.

**First attempt.** `recover` compares both sides of every ownership edge with an end on a recovered shard. That stays, but misses an event that changed only values or levels.

**Fix.** For an event that writes several shards, the coordinator and each written participant add the written contexts to a ring buffer of that pair, in the log entry with their effects.
Once no attempt is in flight, the difference of the two event counts is the number of parts that one of them has lost. `recover` prints the contexts of each such event,
and the number of those that the ring has overwritten. It then copies the ring to the recovered shard, so that a later recovery does not report them again.

**Rejected.**
- Undoing the surviving parts discards every later event that depends on them, which is more confirmed data than the operator accepted to lose.
- One ring for a whole shard is overwritten by its other events while the failed shard waits for the operator.
- Keeping each record until every replica has the event needs unbounded memory while a replica is down.
- Counting a new directory entry as a write reported a move that the reconciliation had repaired. `ReconciliationTest` showed it.

**Limits.** No event is repaired. Events beyond the [ring](../../docs/placement.md#forced-recovery) are counted but not named, and events of format 1 are neither.
At first, [intact events were listed too](intact-events-listed-as-partial.md).

**Cost.** Two more small writes for each written participant, and at most 8,192 records in each shard. The effect on speed was not measured.

**Tests.** `PartialEventTest`, which also recovers four shards from different instants of concurrent transfers and compares the list with the balances, and `BrokenEdgeTest`.
On six real processes, `recover` listed exactly the seven of ten transfers whose balances no longer added up.
