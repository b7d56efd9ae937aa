# Rows in slabs

## Problem
A context was a map object, a key object and one or more page arrays, and a write that grew a page replaced its array. So young collections
scanned cards and copied stored data. They took 5 to 12 ms in the main job and coincided with its slowest requests. The table of contexts was
rehashed in one step, and its snapshot iterator depended on memory never being reused.

With 28.5 million contexts, 7e05279 had young pauses of 130 to 780 ms, and one write took 1.2 s.

## Design
A context is one *row* in a `byte[]` slab. Large ones spill into a B+ tree whose pages are in slabs too, and so are the segments of the index.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Whose slabs? | Each store's own, growing from 1 KiB by 1/16 of a size class. An empty store reserves under 2 KiB | One allocator for a node: dropping a replica would have to free every block |
| Where is the index? | Extendible hashing, with segments of 16 KiB in slabs | Segments as `long[]`: hashes are uniform, so all segments split at about the same time, and one young collection would copy them all |
| When does the directory double? | Whenever a segment needs it, up to 2^20 entries | Only in proportion to the rows: a snapshot arrives in hash order, so its first rows share a long prefix, and one segment would grow to millions |
| What spills? | Whole kinds of keys, the entries first. One byte in the row says where a key is | A row that becomes the tree's root: reading a large context's header would descend the tree |
| Page format | Slots and binary search | Length prefixes and a linear scan, as the cache has. The keys of a collection share their first word, so every step is a full comparison |
| How does a moved page find its parent? | It stores the context's hash, and the tree is descended by its first key | Parent pointers, which a split must update. A table of page ids, which costs a cache miss on each level |
| Merging pages | Never, since a block shrinks with its page | |
| When to evacuate? | Within writes: 16 moves for each freed block, while over 1/8 of a class is free | A timer, which is one more thing to pace and to simulate |
| What does the limit count? | Allocated blocks, exactly | Whole slabs: deleting a tenth of a full node's data at random would free none, and the node would stay full |
| Workers | Optimistic reads of one page, and the read lock after 64 attempts | Always the read lock: a descheduled worker would stop the loop |
| Grants and decisions | Still a hash map of objects, whose size is estimated. They live for milliseconds | |

The alternatives were argued, not built. The workers' lock, the grants and the cache changed later: see [applying writes in place](apply-and-cache.md).

## Measurements
All on 32 shared cores at a load average of 40 to 160, so wall-clock pauses are upper bounds and single runs. The store ran alone, with a node's JVM options.

**Operations.** Both versions in one process, alternating, as medians of 25 rounds of thread CPU time. Nanoseconds, 7e05279 / rows:

| operation | 5,000 contexts | 400,000 contexts |
| --- | --- | --- |
| read one field | 258 / 307 | 690 / 533 |
| read five units, each with its own look-up | 577 / 713 | 927 / 927 |
| overwrite three fields | 552 / 538 | 929 / 715 |
| insert and delete an entry | 639 / 536 | 967 / 845 |
| prefetch 32 contexts and write each | 11,051 / 12,572 | 15,325 / 15,392 |
| scan a small collection | 515 / 477 | 891 / 623 |
| read an entry of a collection of that size | 333 / 345 | 755 / 798 |
| delete and insert one | 785 / 848 | 1,222 / 1,314 |
| scan 100 of them | 5,059 / 6,776 | 5,957 / 8,009 |
| append an outcome and delete an old one | 1,046 / 1,110 | 867 / 1,008 |

So small contexts are faster when they miss the processor's cache, and reads are a fifth slower when they hit it. Runs and validation therefore use a `RowCursor`,
which skips the look-up. Long scans are a third slower, probably because each leaf is found from the root. The first version was up to twice as slow when warm:
with a node's limited inlining, each small accessor was a call. A look-up without a callback, comparing two words at once, and growing an appended leaf to its full size in one move were the repairs.

**10 GiB.** 28.5 million contexts in 10,268 MiB of blocks and 10,292 MiB of slabs. A step is 64 contexts. The phases are loading, 5 million updates
with a scan of all contexts in progress, and deleting every fourth context, after which the slabs had 8,785 MiB for 7,854.

| heap | longest step, CPU | pauses while loading | young pauses while updating |
| --- | --- | --- | --- |
| 7e05279, fixed 22 GiB | 1,202 ms | median 429, up to 782 ms | median 228, up to 523 ms |
| fixed 16 GiB (not deleting) | 1.3 ms | median 17, up to 28 ms | 7 to 15 ms |
| fixed 20 GiB, 128 MiB young | 5.7 ms | median 5, up to 136 ms | median 7, up to 34 ms |
| growing, touching each expansion; slabs of 1 MiB | 1.1 ms while loading | **up to 3,148 ms** | 8 to 23 ms, and a remark of 2,086 ms |
| growing, not touching (the default) | 20 ms | median 10, up to 142 ms | 10 to 14 ms, and a remark of 62 ms |

**The target of 10 ms for every pause is missed.** No stored byte is copied at that size, but G1 spends 2.5 ms on registering 17,000 regions, and 5 ms on cleaning up after
a young generation of 2.8 GiB. While loading, the slabs of classes below 16 MiB are still copied when they are new.

- **Wrong guess:** that slabs of one region are free for the collector. Each large array is a candidate for eager reclamation, at about 1 µs: 9 ms for 8,000. Slabs grow to 4 MiB, for which the index gave up two bits of its hash.
- **Wrong guess:** that `G1ExpandByPercentOfAvailable=0` makes the heap grow by single regions. The remark pause expands it to 40% free, and `AlwaysPreTouch` touched those gigabytes within the pause.
  The node touches its initial heap itself instead (`InitialHeap`, 0.2 s). Later growth pays page faults, also on the loop.
- `MinHeapFreeRatio=0` removes that expansion too, but the young generation collapses to 6 MiB: 1,300 collections in 25 s.
- Regions of 4 MiB make the smaller slabs ordinary objects, and young pauses took 90 to 200 ms while loading.

**A second attempt, with other options.** One run each, at a load average of 30 to 45. Pauses in ms, as median / longest:

| heap | longest step of CPU, loading; later | young pauses while loading | remarks | young pauses at 10 GiB | pauses over 10 ms |
| --- | --- | --- | --- | --- | --- |
| the default | 37; 1.6 | 5 to 24 by kind / 70 | 44 / 322 | **6.5 / 8.8** | 82 while loading; then one remark of 16 ms, which expanded the heap |
| `MinHeapFreeRatio=10`, for smaller expansions | 33; 9.6 | 7 / 56 | 4.4 / 47 | 10 / 50 | 409, because nearly every new slab starts a marking cycle |
| fixed 20 GiB, touched | 2.6; 1.5 | 9 / 18 | 5.7 / 18 | 11 / 27 | 42; over 45% full, so new slabs start cycles here too |

So a node that *holds* 10 GiB stays under 10 ms with the defaults, in this run, and one that *grows* to it at 90 MiB/s does not. The long young pauses and steps are first touches of memory: a pause of 70 ms
copied 23 MB with no user time and 70 ms of system time. No option moves those out of the pauses except touching the whole heap at the start, which a default of 70% of the machine cannot do. The options are unchanged.
Slabs outside the heap would remove the collector's part, and were not built: the page faults would stay on the loop.

**A student takes 262 bytes, not the 200 that was the aim** (`StudentSizeTest`: two to four departments, bounded at 270; 263 with one to five). The average one has three departments and ten units:

| part | bytes |
| --- | --- |
| the context's header unit | 22 |
| two fields | 14 |
| the dominance unit, 16 for each department | 51 |
| owner edges, 18 each | 54 |
| the student's own set of departments, 10 each | 30 |
| **keys and values** | **171** |
| key lengths and slots, 3 for each unit | 30 |
| the row's header and id | 21 |
| rounding to size classes | 23 |
| the index | 15 |
| free blocks | 2 |

Keys, values, the row's header and the index are already 207, so no layout that keeps the units' bytes reaches 200. Two changes were calculated and not built:
- Classes 16 bytes apart give about 240. A growing row would then move at almost every enrollment, which is the main job's write.
- A dictionary of the five-byte key prefixes saves 32 more, for about 208, at a cost to every comparison and scan.

Each department appears three times, in 44 bytes, so the rest needs a shorter stored encoding of edges and dominance.
What costs neither CPU nor a format is about 5 bytes of the row's and the page's headers, which the size classes would mostly round away, so it was not built. Dropping the dominance unit
would give about 205, but a deferred refresh needs the previous set after the edges have changed, so it cannot be derived from them.

## Large results
The client decoded every result on its one callback thread, or for a blocking call on its network thread, so all other requests waited. Results over 16 KiB are decoded in a pool.

On a node, a result that takes many steps or entries is already built on a worker, and HTTP converts it on the request's own thread. A getter of a large field takes few steps;
see [large values beside the event loop](large-values.md).
