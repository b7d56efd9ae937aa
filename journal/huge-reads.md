# A huge read has no read set to start from

[Fetched snapshots in place](fetched-snapshots-in-place.md) supersedes the result.

**Problem.** An event could access 500,000 units, so a report over 400,000 students was refused. Even below the limit, its first run fetched everything through the node's cache only to learn its contexts, and the gated run fetched it again.

**Rule.** Every 32,768 units, a run that has written nothing asks its view whether to go on. A first run that has read another shard is interrupted. Gates then close on every context of every shard that is not silent,
and the run starts again on those snapshots, where it may access 10,000,000 units. The bound on a run's memory applies as before. What it fetches has a limit of its own, so that no writer is refused for it.

## What was tried

Three nodes with heaps of 3 GiB and no other load, on a shared machine with a load average of 17 to 53, so the times only compare. The report counts 400,000 students by their number of sections.

| step | result |
| --- | --- |
| The cut alone, with the usual prefetch of eight contexts for each known one | Over 10 runs. One of 2.5 s was lost to a miss with three quarters of the students read. Refused at 6 s |
| A factor of 64 beyond 16,000 contexts, and unbounded read-ahead | Still one lost run of 2.2 s, because the largest department's map arrived a round after the others. Removed |
| Whole collections, wherever the run has scanned one from its start | 3 repeated runs, the longest 0.6 to 1.4 s with its prefetch. Still refused: the complete run takes 2.4 to 2.7 s, and decoding the fetched state 1 s |
| Remembering the fetched ranges at each miss | The first call is refused, and an equal one within 10 s runs once, in 4.3 to 5.2 s |

The prediction is wrong for a read of the first few entries of many large collections. So a predicted fetch stops at half of the memory for reads, and later runs predict as usual. No test reaches that bound.
A paged report starts in the middle of its collection, and gets the usual prefetch.

**Wrong guesses.** The footprint was expected to cost most, and a run without one was planned. It takes about 0.1 s of 3.4; hash lookups and the cache's inserts take the rest.
An estimate of the run's memory for each unit was written and deleted, because `HeapReservation` already measures it.

## Result

**The target is missed.** Beside `opening` on 40 nodes (32 cores, loopback, 20,000/s, steal 1.3 cores, one run), all three reports were refused at their deadline of 6 s. Two of five cuts lost a snapshot, for a reason that was not found.
No writer was refused. Their p99 was 72 ms, with seconds from 18 to 103. On three nodes the coordinator's young collections took 50 to 275 ms during a report, which is the likely cause.

A report over 60,000 students beside 2,000 writes a second, on three busy nodes, took 3.9 s at its first call, and nothing was refused.

What would help, none of it built: decoding answers while others are fetched; an index of contexts without a node for each entry; a longer deadline for reads that hold no access; running the report in a process that leads no shard.
The change added 526 lines and removed 102.
