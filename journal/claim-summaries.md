# One summary of a context's claims, and not one guard

## The problem
An `opening` event makes 27 claims on 8.7 contexts. The plan was one guard and one lock record for a context's unchanged fields.
A count over 20,000 commits on 3 nodes showed that few claims are of that kind:

| claims of an event | count |
| --- | --- |
| headers | 5.7 |
| ownership edges | 4.6 |
| flags, limits and empty collections | 3.2 |
| reads of the student's entries and ranges | 1.8 |
| outcome, application version and standing copies | 3.8 |
| other updates: escrow counters 4.6, assignments and entries 3.6 | 8.2 |

The profile was flat. Loading rows took 9% of the loops and searching their index 4%. The access table took 6.5%, validation 2.9%,
updates of the cache 2.1% and standing copies 1.7%.

## How it was measured
Profiles of real nodes on a busy machine differed by 14% for nearly the same code, which hides every step here. So one JVM loaded each build in a class loader of its own.
Each ran 8 real shard leaders on one thread, with an ideal network and a log that commits after 8 simulated ms: **no followers, sockets or syncs**.
The builds took turns in slices of 320 events of one trace (100,000 students, a simulated 32,000/s), 228,000 events after a warm-up of 192,000.
The figure is the thread's CPU time, 65 to 75 µs an event, on virtual EPYC cores under a load average of 50 to 60, with default JIT options.
Leaders are about half of an event's real CPU. Histories were not checked, but the counts of commits, rejections, waits and stale plans were equal wherever they were printed.
Two copies of one build agreed to 0.6%, but one pair of builds gave 0.1% and 0.7% in two runs. Treat a step below 2% as unproven.
**No figure is from real nodes, and `bank` and `tpcc` were not measured.**

## The steps

| step | gain by itself | an earlier run |
| --- | --- | --- |
| 1. A summary of each context's claims | 3.0% | 1.2% slower, before `WriteLimits` used it |
| 2. An entry in the access table for each outcome | 1.3% | steps 1 to 4: 4.3% |
| 3. Reused claims on standing copies | 1.0% | |
| 4. Cursors compare a cached hash; one read of a `LinkedHashMap`'s order | 0.9% | |
| 5. [No validation of what was just read](validation-by-sequence.md) | 3.0% | |
| all | 9.2%: 75.1 to 68.2 µs, and 15.6 to 15.2 KB | |

They added 640 lines and removed 246, without tests.

**The summary.** One pass computes a 64-bit mask of the key groups that a context's claims read, one of those that they update, and the offsets of the updates.
A group is a field, a collection, or a kind of key. A holder's reads are then one mask in the table, and are parsed and indexed only when an update of one of their groups arrives.
That applies to the holders present, so a context that is never free returns to masks. Conflicts are still judged per unit: there is no false conflict, and no fall-back to tune.
Neither the messages nor the log changed. It costs a pass (0.9% on the coordinator) and 32 bytes for each context of a plan.

**Outcomes.** Every event in progress holds one. In one entry they formed a sorted array of hundreds of cold objects, which each event searched three times.

## What was tried and dropped

| attempt | result |
| --- | --- |
| The ceiling of one guard: an unsafe build that omits read-only claims on fields and edges | 1.9% beyond the steps above. A real guard must still be computed and compared, and needs a new format, so it was not built |
| Prefetching the cached rows before a commit updates them | 1.2% slower |
| Shrinking the table's buckets after a large event | 1.1%; together with the previous row, nothing in two runs |
| Prefetching the rows of the arguments before the run | 2.2% slower |
| Finding a context again by the identity of its id | 0.5% |
| Batching `CounterProfile`'s count by thread, since all loops write its cache line | The core may not name a thread, and one thread cannot measure it |

The wrong guess was that the number of claims is the cost. It is the number of cold rows and objects.

## What remains
In % of the leaders' CPU after step 4: the run 31 (finding rows about 7, the footprint 3.5), the coordinator's commit 21 (the cache 5.3), the participant's commit 11 and prepare 11,
and the plan with its own locks 13.

Two more steps were merged later. `CacheUpdateTest` has the cases of the first:
- **Skipping cache updates that no later run needs:** entries that the run assumed, and additions far from their bounds to fields that the node never reads exactly.
  It gained 5.9% and 6.4%, with the same 1,482 stale plans. Exact reads such as `getSeats` will lower that.
- **Decoding variable-width integers without a loop:** 1.9% and 0.8%.
