# Bounding a node's memory

## Problem
Load alone ended nodes. 60 concurrent reads of 3 MB ended two of three. Data that grew to about 610 MB on the fixed heap of 768 MiB caused
exits or endless elections, while health checks passed. One event with 416,000 additions to counters, 20 MiB of writes and a result of 4 MB
exceeded the largest log entry, and its resend ended each leader in turn.

Reading the code gave the causes. Every limit counted events, or bytes per queue, and none counted bytes per node. Replies beyond 16 MiB were
dropped, so the client resent the read, and a resent read logged its whole result on three nodes. A run counts the values that it
buffers, and an addition under escrow buffers none.

Flow control and the store are to be replaced, so the aim was the least code that bounds bytes at the edges. [Limits](../docs/limits.md) lists the result.

## Results and plans
The size of a result is known only after the run.

| option | verdict |
| --- | --- |
| Reserve the largest result, 4 MB, before each run | 24 events at once on 768 MiB. No |
| Start no event while memory is short | Wastes no run, but small events wait behind large ones. No |
| Reserve after the run, and refuse a large event that does not fit | Chosen. A refused run is wasted, and an event below 32 KiB reserves nothing |

Unread replies count against the same share, so a slow client slows admission instead of losing replies. A resent read still has to stop its other
copies, but a short refusal does that as well as the result: the copies that are present get the result, and a later one the refusal, which is true of an event that changed nothing.

Single runs, on 32 shared cores at a load average of 20 to 50, three nodes on loopback:

| burst | heap | committed | refused as overloaded | unknown |
| --- | --- | --- | --- | --- |
| 100 reads of 3 MB, twice | 768 MiB | 34, 41 | 66, 59 | 0 |
| 200 reads of 3 MB | 160 MiB | 27 | 173 | 0 |
| 10,000 reads of 100 KB | 160 MiB | 221 | 9,779 | 0 |
| 400 writes of 1 MB | 160 MiB | 122 | 278 | 0 |

So a burst is mostly refused where a credit scheme could queue it. In the first row none of 2,176 other writes failed, but the longest gap was 1.5 s and there were 10 elections.

## Stored data
- **Keys and values are the wrong measure.** A page that is split holds 256 bytes in about 490, and a context costs over 100 bytes before its first unit. The store
  sums the lengths of its arrays instead, as it replaces them. A constant factor would have been either unsafe for small units or wasteful for large ones.
- **Wrong guess:** that an array of over 256 KiB may waste its own length in G1. That counted a value of 1 MB as 2. It is rounded to regions instead.
- **Each shard judges its own part of a plan**, when it validates the guards, because only it knows the old values and so whether the part grows. The refusal travels as a correction, which needed no new state in an attempt.
- **A follower cannot refuse an entry**, so a full node reports to its shards' leaders. Reporting to every coordinator would take a message for each pair of nodes.
- **Small assignments stay allowed**, or a consumer that deletes on one shard and counts on another could not drain a full cluster. They are refused from 9/8 of the limit, since absent fields of many contexts add up.
- **A scan copies its values.** The sweep of outcomes took 512 at a time, compaction 256 and a snapshot 64, of up to 4 MB each. They stop at 1 MiB.
- **A full store never compacted**, because only a logged request did. 400 writes with results of 1 MB showed it. A refused request compacts too once the store is nearly full.

With messages of 1 KB on heaps of 768 MiB, growth stopped at 306 MB, all three nodes restarted, and a consumer was served 3.9 s later.

A follower cannot refuse a snapshot either, so the controller decides. Each report has the node's free storage and each replica's memory, and a
destination must fit the shard together with those that it is still receiving. A shard that fits nowhere stays at two replicas, which is safer than ending a second node.
A node that returns with a smaller heap keeps its assignments at first, and the balancer then moves its largest replicas until the rest fit (`SmallerHeapTest`).
Refusing it at the join was considered: any member gives an empty node the map, so that it can rebuild the metadata group, and none but the controller knows the shards' sizes.
So a heap too small for the snapshots themselves still ends that one node, which is then replaced like any failed one.

Not solved: the shares add up to more than the heap, although full nodes of 160 MiB survive a mixed burst of reads and writes of 1 MB.

## The heap
Touching 70% of a large machine at the start is slow, and several nodes on one machine would be killed for it. Not touching the heap [triples the pauses](jvm-options.md).
So the heap starts at the same 768 MiB, touched, and may grow. G1 would expand by up to the heap's own size within one pause, touching all of it, so it is told to
add single regions. The script asks a JVM for the machine's or container's memory, which takes 90 ms. No flag gives "768 MiB, or the limit if that is less".
Three nodes then took 1.2 GB in writes of 500 KB. Each grew from 914 to about 2,170 MiB resident, with no election, and the slowest write took 162 ms.

## Other inputs
- Each connection could hold an incomplete frame of 4 MiB. Closing the oldest would make concurrent honest uploads `unknown`, so a connection waits, unread, for a reservation.
- The cache evicts nothing that a running event has fetched, so reads of other shards had no bound either.
