# One insertion blocks the loop of a large shard

**Found by** a review. At 8 million contexts, one insertion took 431 ms, longer than the election timeout.

**Cause.** The table of contexts was rehashed in one step.

**Fix.** The index uses extendible hashing, and rebuilds one segment of 16 KiB at a time. [Rows in slabs](../rows-in-slabs.md) has the measurements, and the collector's pauses that remain.

**Test.** `RowIndexTest`. It bounds the memory that one insertion reserves, since a bound on time would depend on the machine.
