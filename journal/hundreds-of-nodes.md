# Hundreds of nodes on one machine

## Problem
200 `compact` nodes on 32 cores refused a third of `opening` at 20,000/s, and used 12 cores when idle. All figures on 200 real nodes are single unchecked runs with the full catalog, over loopback, with syncs of about 1.1 ms and a steal of 0.1 to 0.5 cores.

## What grew with the square
Counted on 200 simulated nodes, with 80,000 students and all sections.

| traffic | finding |
| --- | --- |
| Idle | 24 messages a second for each node, among 843 pairs. Heartbeats, clock readings, load reports and maps go only to replication peers, and needed no change |
| Censuses | Each shard reported to each node, and so connected every pair. They now go to shard 0, which tells each node which shards to ask |
| Pages of warming | 7.8 million summaries in 1.1 GB, since each node caches the catalog. That stays. A leader now encodes each page once, not for each node |
| Pings | A node pinged every replica that answered a search late, 20 times a second. Under overload that is most nodes. It now monitors at most 8 that are not silent. This was read from the code, and its gain was not isolated |
| A request | 18 messages without batching, of which 11 are replication. That does not grow |

## The cost is a wake-up
A node of 200 has 100 events a second. Its profile is flat, and an event costs seven times what it does on three nodes. We take the cause to be cold CPU caches at each of 300 wake-ups a second; no cache miss was counted.

| 200 nodes, 20,000/s | refused | p50, ms | CPU for a request, µs | idle, % of a core for each node |
| --- | --- | --- | --- | --- |
| d3e20b82 | 34% | 669 | 2,213 | 6.1, with warming still under way |
| with the changes above, and the options below | 24% | 166 | 1,815 | 0.9, after 8 s of warming |
| and a minimum iteration of 12 ms | 17,920 in the first 6 s, then none | 55 | 1,112 | |

The last run had a p99 of about 100 ms, 11.3 messages and 5.7 writes for a request, and 7.6 idle cores. The start took 35 s against 27, the import 35 s against 49, and a node had 200 MiB.

Four clusters of 16 nodes ran at once on 11 shared cores, at 100 events a second for each node, with a minimum iteration of 6 ms. One run:

| options | % of a core for each node | p99, ms | refused |
| --- | --- | --- | --- |
| `compact` as it was | 14.5 | 829 | 204 |
| huge pages | 13.7 | 123 | 0 |
| **huge pages, and a tenth of the compile thresholds** | 13.5 | 111 | 0 |
| C2 with little inlining | 12.8 for the loop alone, against 12.0 | refusals | 2,821 |

## Wrong guesses
- On 50 nodes of a machine with a load average of 90, 10 ms seemed to gain little over 1.5. The pacer's own term for the wait for a core had already raised both to 6 ms or more.
- Heartbeats and maps were suspected first, and are constant for each node.

## Cells pile up leaders
On 40 machines, two avoided nodes of one cell left all 12 shards to the third, which refused requests while the median loop ran 40%. Scattered replicas would avoid that, but cost half as many packets again in the skeleton.
So only one node of a cell is avoided for a lack of CPU, and a degraded node gets no further shards. The third then leads at most twice its share.

## What stands in the way
- The first 6 s refuse, because `compact` nodes have no warm-up. One of a few hundred events was not tried.
- 400 nodes were not run. Their iteration of 16 ms is an extrapolation.
- Warming takes the nodes times the catalog, and repeats in full when a cluster that has had writes becomes idle.
- The start is 8 s slower, probably from the lower compile thresholds.
