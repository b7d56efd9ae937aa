# An event across shards survives `recover` in part

**Found by** a reviewer, from the source. In the simulator, the loss of 40 random graph events on one of two shards left a broken ownership edge in 96 of 150 runs, and nothing said so.

**Cause.** `recover --accept-data-loss` rolls back one shard's log, and the other shards keep their parts of the lost events.

**Fixed in part.** `recover` compares both sides of every ownership edge with an end on a recovered shard, and prints the broken ones.

**Cost.** The recovered shards wait until all data of the cluster has been read once, one shard at a time.

**Open.** An event that changed only values is not listed, and neither are levels and dominators that no longer fit the edges (6 of 300 runs had only those).
Undoing the surviving parts would discard every later event that depends on them, which is more confirmed data than the operator accepted to lose.
Listing them needs a record of each event across shards for as long as any replica may be down, whereas a shard forgets an event once it is applied.

**Tests.** `BrokenEdgeTest`. `PartialEventTest` is expected to fail.
