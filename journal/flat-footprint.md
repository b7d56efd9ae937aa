# A flat footprint, and a cheaper run

## Problem
Running a registration event's code and building its plan took 50 µs and 14.2 KB in a profile of 6 nodes at 12,000 requests/s. The budget is 10 µs and about 1.5 KB.
No method had more than 5% of that. Each unit cost a tree node, a buffer object, a copy of its value, a guard and a claim, and each read searched for its context again.

All figures are unchecked profiling runs on 32 shared cores, at a load average of 40 to 90. The warm loop's bytes are exact, and the nodes' are sampled; times are good only as ratios of runs made at the same moment.
The *warm loop* is one thread that plans 2,000 enrollments, swaps and drops over and over, on 5 shards, with `bin/tenure`'s JIT options.

## What each step gained
| step | warm loop, bytes | warm loop, µs (other version at the same time) | on 6 nodes, bytes |
| --- | --- | --- | --- |
| before | 16,200 | 15.5-16.6 | 14,200 |
| flat records, reads in the page, no reflection; and the cache as rows, which landed in between | 8,270 | 9.6 (15.5, measured next) | 7,800 |
| reused contexts, counters and writer; integers without a reader | 6,590 | 10.4-10.7 (10.7-11.1) | 6,600 |
| headers in reused fields | 6,330 | 10.6 (16.2 before all steps) | not measured |

So a run takes about two thirds of the time and 40% of the bytes. **The budget for bytes is missed fourfold.** On 6 nodes the profile showed 44 µs after the second row, and 30 at the end. The machine was far busier than for the baseline, and the last run had refusals, so **the budget for time is neither shown to be met nor likely to be**: cold, a run takes about three times as long as in the warm loop.

## The design
- **Records.** A unit is 16 integers in an array that the thread reuses. The same structure serves 3 units and 500,000: a search tree in that array, whose top 6 levels are never rebalanced and whose lower subtrees are treaps.
  A linear array with a hash index for workers was the plan. It needs a third structure, because a scan has to merge the run's own writes in key order, between writes.
  Linking and rotating contain no call, since a stack overflow can strike at any call and the guards so far are still validated.
- **Pages.** A run asks once for its context's slotted page, and searches it itself. On the loop that is the slab, and a guard is a slice of it. A worker gets a copy, of its first 2,048 contexts only, since a row can be far larger than what the run reads of it.
  A cursor that copies each value was the alternative, with a lock validation for each unit.
- **The plan** is written into one reused buffer, and copied once. It is not sorted: the coordinator adds claims and sorts anyway.
- **Ownership.** The usual path is one edge to an owner that the run uses. That is found by comparing the page's keys in place, and the breadth-first search runs only otherwise.
- **Generated methods** create context objects and records, and read records. Method handles that are not constants, and `Field.get`, took 3.4 of the 50 µs.
- **What is reused** is what application objects do not point to. Static state is immutable and `finalize` is refused, so no object should outlive its run. If one did, its detached instance would throw.
  A nested run gets memory of its own, and arrays that a large run grew are dropped.

## What did not pay
- **Reuse buys bytes and little time.** In a separate test, allocating 2.9 KB cost 0.55 µs, and resetting 20 old objects with three references each cost 0.15 µs, because of G1's barrier. The third row gained about 4%, within the noise.
  Reusing the instances, slots and collection views too would save 1.5 KB more, and would let a stale object alias another context. It was not built.
- **A cache of decoded values** was rejected by estimate, and not built. A hit on a `Listing` touches about nine lines of old memory, which costs more than the 0.3 µs of decoding it from a row that is loaded already, and every young collection would copy the cache's new entries.
- The first records held one word of the key. All keys of a collection with integer keys share that word, and filling a map of 100,000 entries in random order went from 124 to 182 ms. With two words it takes 145 (139 before).

## What remains
Of 6.3 KB, about 2 KB is what the application and the commit protocol hold: decoded strings and records, context objects and keys, the plan and its slices. Instances and their slots are 0.7 KB, and collection views 0.7 KB.
The warm loop's time is flat: finding rows is a fifth, writing the plan an eighth, and no other method but the page search has 4%.

**The JIT options cost more than any of those.** The warm loop took 9.5 µs with `bin/tenure`'s options, 8.4 without the two trap limits, 8.2 with the default inlining, and 6.6 with neither restriction. They were chosen for [the warm-up](warm-up.md).

## The plan of an enrollment
It has 20 claims in 661 bytes, before the version and the outcome. A mix with swaps and drops averages 22.

| context | claims | bytes |
| --- | --- | --- |
| student | header, version, size, edge, range of listings, new listing, two memberships | 357 |
| section | header, size, capacity, edge, roster entry | 105 |
| department | header, edge | 61 |
| course | header, counter, edge | 80 |
| quota | header, counter | 58 |

No claim is redundant. Each edge proves a link of the ownership path, and each header guards the constants and the level. Two things were wasteful:
a short range was digested, and is now guarded by its bytes; and a size's interval spent 10 bytes on each bound that cannot be reached, and now spends 5.

**Edges.** Adding or removing an edge takes exclusively only that edge, the owner's entry and the member's opened set. It shares headers and ranges of owners, and adds to open counts in escrow.
So it already conflicted only with readers of that edge or its range, or with a level that it changes. `OwnershipTest` now asserts it.

## Found on the way
- **A rejection cost about 100 µs for its stack trace**, 60 frames deep on the loop: 4.7 µs an event in a run with 4.7% of rejections. Neither the code nor the client can read the trace, so the application's exception classes no longer record one. The JDK's classes still do.
- **Polling a sorted collection was quadratic**, since each poll scanned and digested the entries that the run had removed: 2,000 polls took 445 ms and 280 MB. The store of entries now remembers the bound that it has guarded, and they take 5 ms and 3 MB.
- The loops of one process could share counter profiles, which every run writes. Each has its own now. The cost was not measured.

Large runs on a worker, in ms of CPU, with the old version running at the same time:

| run | before | after |
| --- | --- | --- |
| put 100,000 map entries in random order | 139 | 145 |
| iterate over them | 24 | 19 |
| clear them | 72 | 39 |
| append 100,000 list elements | 126 | 49 |
| create 10,000 contexts | 39 | 38 |
| increment 10,000 contexts | 14 | 13 |

Those are single pairs. A later run of the new version alone took 46 and 15 ms for the last two rows. Filling and clearing allocate about 70% more than before (81 and 35 MB), because the arrays grow by doubling.
