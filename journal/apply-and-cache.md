# Applying writes in place, and the cache in rows

Grants and decisions have since moved to [append-only logs](record-logs.md), and recent outcomes to [queues](outcome-queues.md).

## Problem
With [rows in slabs](rows-in-slabs.md) the stored data had no objects, but every access made some. A follower decoded a context, a key, a value and a record for each write,
and copied the previous value to discard it. The leader kept an undo object for each. The cache was still a map object and pages for each context.
At e98376e the store and the cache allocated 10.5 KB of an event's 35, and followers took 23 µs against a budget of 6, snapshots included.

One event makes 17.6 writes, in 940 bytes on each replica:

| writes | count | bytes |
| --- | --- | --- |
| grants, put and deleted | 2.9 | 394 |
| staged plans and decisions | 2.7 | 268 |
| outcomes | 2.1 | 69 |
| the application's units, in about 4 contexts | 10 | 207 |

## Design
| question | chosen | rejected, and why |
| --- | --- | --- |
| What does the store apply? | A reused view into the batch's bytes, on the leader too. It caches the row until the context changes or a row moves | Ranges of the caller's arrays: storing each in a long-lived view costs a write barrier with a fence |
| The undo | Whole writes in reused chunks, with an array of their hashes | Only the previous values, beside the entry: Raft recycles the entry's buffer |
| Grants and decisions | Records in one buffer, compacted when it is sparse, with a probing table | Slabs: a count that swings with every batch would evacuate slabs and rebuild segments. References into the entry: one blocked grant would retain all of it |
| A snapshot | Rows by hash and pages by key, each encoded straight into the chunk | Raw pages, which would make the memory layout a stored format |
| Which keys does a copy know? | Ranges, as units after all others in its row, and one byte for the kinds that it knows whole | A `TreeMap` for each copy, which a worker cannot read optimistically. Flags on neighbouring units, which every scan would have to strip |
| How is a copy found? | One table. The home copy has the context's hash, and any other a hash that includes its shard. A displaced home copy is dropped | A table for each shard: kilobytes each, with hundreds of shards |
| Eviction | A clock in hash order. Marks are in a byte array that exists once the cache is half full, and pins in a map by hash | A mark in the row: a worker would write to an address that may have been freed |
| Workers' reads | A sequence number. The writer takes the lock only while a reader starves | `StampedLock` for each write: its atomic instruction waits for the cache misses of all earlier stores |

The alternatives were argued, not built. No stored format changed.

## Measurements
All on 32 shared cores at a load average of 30 to 80, where the same code varies by a factor of two from minute to minute. None of these runs checked a history.

**A follower alone.** One node's entries from a real run (24 replicas, 80,000 events) were replayed into each version in one process, alternating at every batch, with the
processor's L2 cache flushed in between and a node's JVM options. Each row adds one change. µs per event on one replica, in a single run; equal versions differ by 2 to 3%:

| step | batches of 4 KiB | 32 KiB |
| --- | --- | --- |
| e98376e | 14.2 | 10.3 |
| writes in place, and records for grants | 11.9 | 8.6 |
| a prefetch that C2 keeps | 10.1 | 7.4 |
| no atomic instruction; fewer cache lines for a grant | 9.9 | 7.2 |
| a leaf that is used as a queue keeps its block | 9.7 | 7.1 |
| rows of up to 960 bytes, not 500 | 9.2 | 6.6 |

Followers now apply batches of 32 KiB, not 4. A second run with only the first and the last version gave 12.8 at 4 KiB and 7.1 at 32 KiB. Single entries cost 14, so half of a small batch's cost is cold code and tables.
Allocation fell from 2,336 to 168 bytes, most of which is new slabs and leaf splits. A snapshot fell from 4.4 to 2.5 ns a byte, in separate processes.

**A leader alone,** looking up and then writing the hot shard's units: filling in the view instead of parsing it, and one search for an addition, saved 9 and 11% in two runs.
Its snapshots sorted all uncommitted undos for each chunk, which was 1 µs of the hot leader's 37 for an event. They now sort a 64th; that was not measured again.

**Six nodes at 12,000/s,** from sampling profiles. The other parts of the loop changed meanwhile, and the times follow the machine's load:

| | store and cache, bytes | µs | of it followers | whole loop, µs |
| --- | --- | --- | --- | --- |
| e98376e | 10,548 | 69 | 23 | 289 |
| writes in place, and the cache in rows | 4,629 | 70 | 20 | 312 |
| with plans as bytes | 2,771 | 52 | 17 | 184 |
| the other steps of the first table | 2,098 | 56 | 13.5 | 216 |
| reused buffers | 1,779 | 50 | 12.7 | 277 |
| the leader's steps, and one copy of a chunk fewer | 1,184 | 57 | 15.5 | 236 |

**The budget of 6 µs for followers and snapshots is missed: they take about 15 here.** Allocation fell to a ninth, but time by only a third or less. What remains is flat: 250 to 400 ns for a write,
in searches, moves within a page, and misses on rows and tables. The cache's time did not measurably change either: applying effects took 4.2 µs before, and 2.8 to 4.0 after.

## What failed
- **The prefetch had never worked.** C2 removes an opaque load whose result is unused. The profile showed the misses in the search that followed. A sum that decides on a store keeps the loads.
- **Wrong guess:** that followers wait for rows one after another. Announcing a batch's entries first, to prefetch 64 rows and their trees together, gained nothing (6.63 against 6.60).
- **Wrong guess:** that the table of slabs misses, since the profile charged 6 µs to reading a block's capacity. Slabs that double in size gained 2 to 3%, for 43% more memory.
- Prefetching only 256 bytes of a block cost 4 to 7%.
- **Wrong guess:** that limited inlining is the cost, since trivial accessors appeared as calls. Reading short integers without a `VarHandle` cost 4%. `MaxInlineLevel=12` gained 2%, and larger limits on size too gained 6%, in separate processes on one core.
- Shrinking the buffer of grants above 32 KiB, and keeping one spare chunk of undos, made about 900 bytes of garbage an event whenever latency varied.

## Not built
- A shorter batch format. System contexts in the flag byte, and outcome keys by shared prefix, would save about 46 of 940 bytes. Grants and staged plans are 70%, and belong to the commit protocol.
- A fetched slice is still a list of unit objects. The main job fetches nothing once the caches are warm.
- Dropping a grant that a follower's batch both puts and deletes. All grants and decisions together are 11% of its time.
