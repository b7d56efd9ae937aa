# A mix of loads exhausted the heap, although each was within its share

**Found by** the first runs of `MixedLoadIT`: large values, remote reads, subscriptions, a stalled backup and a disk stall, on nodes of 160 MiB with 24 shards that were 85% full.

**Cause.** The shares add up to more than the heap. And concurrent runs were charged almost nothing once the old generation was too full to grow.

**Fix.** The shares of work in progress shrink to a quarter while all uses together exceed the node's budget, and a full old generation makes concurrent runs take turns. See [the table of all bounds](../memory-bounds.md).

**Cost.** A full node with a full cache refuses a burst sooner.

**Tests.** `MixedLoadIT`, `MemoryAccountTest`.
