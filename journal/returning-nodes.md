# A returning node costs nothing

## Problem
When a zone of 18 machines lost power and returned at 20,000 requests/s, 11,149 requests were refused, most of them after its return. The guess was that all shards start snapshots at once.

## What really costs
Nine real nodes with two cores each, in three zones on one busy machine, served `opening` at 12,000/s with half on one department. One zone was killed, and started again 10 s later without its boot markers.
These are single runs, on loopback and without a history check. Nothing was refused in any. Only the last two columns compare, and the gain of the last row is not split between the warm-up and the wait for it.

| worst second's p99, and the slowest request, in ms | bd5e4ed9, sharing its cores | bd5e4ed9 | with this change and [the warm-up under load](compiling-before-the-load.md) |
| --- | --- | --- | --- |
| before the fault, from the second second on | 40, 66 | 29, 62 | 23, 63 |
| the failover | 500, 632 | 513, 590 | 481, 580 |
| 36 or 37 snapshots | 241, 278 | 44, 74 | 25, 41 |
| the return of the leaders | **1,093, 1,244** | **170, 308** | 17, 48 |

**The guess was mostly wrong.** The cost is a JVM that leads before it has compiled a leader's code: its compilers took a core for 6 s, while requests queued. A later run on 18 machines agreed:
72 snapshots refused nothing, and six leaders that reached one cold node together refused 1,531. They came together because the stagger of returns ran from the node's first heartbeat, so all were overdue when it became able to lead.

## The rules
- **A loop reports that it is not ready** while its process warms up or one of its replicas lags, and peers under load respect that. It reports a CPU share of 0, which a node of version 8 also takes for a reason to give it nothing. So no message has changed.
- **A shard's wait counts only the samples that favor its return,** and falls back with the others. The returns are then staggered however late the node is ready. This replaced a due time and a retry interval for each shard.
- **One shard at a time catches up each peer of a loop** (`CatchUpQueue`). A loop that leads 12 shards read 48 chunks in an iteration, and now reads 4. The queue is for each peer, so a slow one delays no other, and a shard that needs the peer for its majority does not wait.
- **Entries come from the disk while they are smaller than a snapshot.** The spool that follows a snapshot also serves an absent follower, up to the size of the leader's last snapshot. That costs at most twice the better choice, once [the number of blocks is bounded too](bugs/spool-blocks-grow-with-outage.md).
- [A snapshot outruns the writes](bugs/snapshot-restarts-at-long-round-trip.md).
- **`upgrade wait` waits for the leaders,** by a gauge of the restarted node, since the others may have the old build. A shard that stays away for its load delays it by at most 20 s after the warm-up.

| option | verdict |
| --- | --- |
| A rate limit for catch-up | Not built. It slows the rebuild of an idle node, and needs a second rule to outrun the writes. One window for each peer already bounds what a request waits for |
| A larger entry cache | Not built. No share of the heap pays for it |
| Reading entries back from the shared log | Not built. A frame mixes all shards of a loop, and nothing indexes it |
| Spooling entries that are in flight to a follower that answers | **Failed.** With the simulator's cache of 8 KiB it wrote all the time, and a test of overload lost its split |

## Cost
- The spool gained nothing in the run above: a node had 32 MB of data and missed 48 MB of entries, so the leaders wrote 1,700 blocks and then sent snapshots. The seconds of the outage had a p99 of 16 to 28 ms.
  It gains where the data is larger than what was missed. Simulated, a follower that missed 4 of 12 MiB gets no snapshot; no real run of that size was made.
- Leaders wait for the rest of the warm-up. In these runs it ended before their delay did.
- A node that becomes able to lead late has all its shards back after 10 s instead of 6.
- A rolling upgrade takes 10 to 30 s longer for each node. `cluster restart` does not wait.

## Between machines
On 18 machines the zone's loss then refused nothing, and its return 2,617: a mildly avoided node evacuated four shards to a node that had started 2 s before. Readiness only ordered the successors, and a peer without a report counted as ready.
A mild fault now hands nothing to a peer that is not ready or has not reported, and the sender decides whether the load makes readiness matter. A stop or a severe fault still takes such a peer if there is no other. This was tested in the simulator only.

## Open
- A node's cache is still cold when its leaders return. Nearly every event of the first 5 s fetches, which costs a round trip.
- A failover can elect a cold or an avoided node.
