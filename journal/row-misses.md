# What is left of the store is cache misses on rows

## Problem
Without its [protocol records](record-logs.md), the store's top methods were `SlabHeap.getCapacity`, `CacheLines.prefetchBytes` and `RowIndex.findRow`, with their accessors 10% of the loops' CPU.
They compute almost nothing. An event finds about 30 rows, over the run, the prepare, the commit, the cache and two followers, and each is a miss in the index and then in the row.
Java has no prefetch instruction, so a prefetch is a load, and only a batch of them overlaps. Shares are from the profiles described there.

## Steps
| step | before | after | kept |
| --- | --- | --- | --- |
| Each size class up to 1 KiB caches 15 freed blocks, so a growing row's move skips the state of two slabs | 1.4 | 0.8 | yes: 68 lines, and 2.5 KB for each heap of slabs |
| A leader finds all rows of a plan in the index, and then loads them, as a follower does | 2.7 | 2.0, twice | yes: 23 lines more. Unchanged look-ups fell by 5% in the same runs, so the gain is about 0.5 |
| Every slab has 1 MiB | 10.0 | 7.9, where the store's other items fell by 8% | no |

The last is an experiment. It shows that the samples in `getCapacity` are mostly the load of the slab's *array header* for the bounds check: they fell from 3.8 to 1.3, and those in the prefetch rose from 2.0 to 3.4.
So the two misses largely overlap, and few large arrays would gain about 1.3%. But an empty class would reserve 1 MiB, or small slabs would be carved from shared arrays,
which then need an evacuation of their own. Its run also refused a fifth of the requests.

**Wrong guess:** that the leader's old loop did not overlap its misses at all, and that two loops would halve it. The processor already ran ahead into the next context.

## The profile of what is left
% of the loops, with the logs, the queues and the two steps. The store is 26 to 28%, from 33.7.

| | share |
| --- | --- |
| followers: finding and loading rows 2.1, writing them 2.2, records 1.5, decoding 0.8, outcomes 0.4 | 7.0 |
| a run's look-ups of rows and units | 4.5 |
| a leader's logged writes to contexts, of which the undo is 0.4 and the encoding 0.5 | 2.9 |
| validation's look-ups | 2.4 |
| applying effects to the cache | 2.2 |
| snapshots | 2.1 |
| a leader's prefetches | 2.0 |
| a leader's records 1.6, and outcomes 0.9 | 2.5 |

No item is above a twentieth of an event, so the store alone cannot halve its cost. Not built, with estimates:
- Prefetching the rows of all prepares and commits of one message, and of the cache, in one batch: 1%.
- A log limit of six times the snapshots and not three: 1.3%, for twice the disk and twice the replay at a start.
- Decoding a follower's batch once and not twice: 0.3%.
- A cheaper undo: at most its 0.4%.
