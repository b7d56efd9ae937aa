# Fetching small collections ahead

## The problem
The marketplace made 3.6 fetches and 3.9 runs for each started request on 40 nodes, and its busiest loop spent 38% on runs. A log of every miss showed why.
A summary has no entries, so a run missed each context twice: its summary, and then an entry of one of its small maps. It stops at its first miss,
so a product's page was repeated for the stock of each variant in turn.

## Options
| option | verdict |
| --- | --- |
| Send every small context whole | No. A cached roster goes stale, where the run's guess is right, and every commit would have to update it |
| Ask for the first entries of a collection with each summary | No. Only the shard knows whether they are small |
| On a miss, ask for the same collection of every unopened context of that class that the run refers to | Chosen. It asks for one absent key, which the shard already widens to the collection if that is small. Only bulk events predicted this before |
| The shard adds to a summary the collections that were lately fetched for its class | Chosen, for contexts of up to 2 KiB. A hit is invisible to the shard, so each real fetch buys 16 predictions. That bounds the waste, and one read in 17 still misses |

A collection that runs only add to or remove from is never fetched, and so never predicted. No message changed. It added about 130 lines.

## The gain
`SmallCollectionFetchTest` reads one entry in each of 8 scattered contexts, 20 times:

| | runs for each read |
| --- | --- |
| before | 7.2 |
| the first prediction | 2.9 |
| both | 2.1 |

Repeated runs in the marketplace's `steady`, on 6 nodes at 1,000/s for 20 s and scale 0.2, one checked run each:

| | before | after |
| --- | --- | --- |
| `getPage` | 10,295 | 4,673 |
| `checkOut` | 7,262 | 4,917 |
| `reserveStock` | 950 | 551 |
| `exportInventory`, in the audit | 12,551 | 4,735 |

Those runs shared their cores with builds, so their times are no figures. The second was the worse one: p99 1,653 ms and 2,427 refusals, against 174 ms and 1,165.
Four more runs of the second build there gave from 153 to 900 ms, and from 983 to 2,860 refusals.

On 40 nodes and 32 cores at 5,000/s, one checked run each, a request made 2.4 fetches and 3.0 runs before, and 1.4 and 2.1 after.
The first run had 8 cores of steal and the second 2, so their p99 of 805 and 61 ms cannot be compared. At 10,000/s the marketplace still refuses about 850/s, with one loop 97% busy.

What remains are mostly first reads of a context, and a product's page that its client sends to a shard where it does not live.
