# A huge read indexes its fetched snapshots in place

Follows [huge reads](huge-reads.md).

**Problem.** A report over 400,000 students beside `opening` (40 nodes on 32 cores, loopback, 20,000/s) rarely finished. Of three at 3b05906e, one passed its deadline,
one exceeded a run's quarter of the heap, and one took 5.8 s. In a profile of the worker, a third of the samples inserted answers into the B+ trees of a cache, and a third predicted and grouped the misses.

## Changes (4c3f97b3)

| change | why | by itself |
| --- | --- | --- |
| Answers stay encoded, under a hash index of sorted segments | A snapshot never changes, so nothing has to be merged or evicted | Storing the answers fell from 33% of the worker's samples to under 10% |
| The answers are copied into buffers of 4 MiB | Small arrays are promoted during the run, and charged to it (argued) | not measured |
| A context index without a node for each entry, also for the prefetcher | Fewer objects for each young collection | not measured. Its probes are now the top frame, at a fifth of the samples |
| Large pages are kept as hints, and decoded only at a miss | A heap histogram showed 800,000 keys that only the hints held | not measured |
| A huge read with snapshots may end 1.25 s after its deadline | It delays nobody. The client gives up at 8 s | The first report below needed it |

The extension covers only the run in progress: a read that turns out to write is refused, so nothing commits later than before.

## Result

One checked run, as above, with a steal under 0.3: **all four reports were answered, after 6.3, 3.8, 3.4 and 3.3 s.** No write was refused.
The writes had a p99 of 33 ms, as before, and a worst second of 60 ms. The three seconds above 31 ms were during the first two reports.

On three nodes of a machine with a load average of 40 to 80, the first report was still refused, and later ones took 4.9 s or were refused too.

## What is left

- The first call has little margin. It spends 1.4 s in eight rounds through the node's cache before it asks for a cut, and 1.3 s in the run that predicts the students (three busy nodes).
- A run retains about 720 bytes in 18 objects for each context, which cause young pauses of 100 ms and more on the coordinator. Dropping the fields of contexts that it has passed would halve that,
  but changes the identity of collection views that the code may still hold. It was not built.
- The whole 10 s would need a reply that tells the client to wait, which clients of version 7 do not know.
