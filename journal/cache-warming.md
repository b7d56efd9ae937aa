# Warming the caches of an idle cluster

## Problem
A miss costs one or two round trips and a second run, so a p99 tolerates fewer than 1% of them. On 40 processes, 31% of the events of
`opening`'s first measured second had fetched, and 7% of the tenth. `ReadAhead` learns from traffic, so it cannot help the first requests.

The counts below are from the simulator: the real importer, 7 s or less of idleness, and then the full trace at 20,000 requests/s with no warm-up,
one run each. It reproduced only 5% and not 31%, because its import left most sections in the caches. The cause of that difference was not found.

## Which contexts
| rule | verdict |
| --- | --- |
| Everything that fits | Not built. 400,000 students would take over 100 MB on each node, and only their own shard reads them |
| Contexts that live beside their only owner | Not built. It selects nothing under `scatter` |
| In ownership order | Not built. Students and courses have the same level |
| The small classes of each shard | Not built. Under `ownership`, a large department's shard has more sections than students |
| **The least numerous classes of the whole cluster** | Chosen. A class's events are spread over its contexts, so a copy from a small class serves the most events |

Only whole classes are selected, since a part of the students would cost memory and save nothing. Only summaries are copied:
the run assumes that a new entry is absent, and a cached roster would be stale after the first enrollment.

The first limit was 65,536 contexts, which fits `opening` (39,121) and missed the real shape (215,000). It is 262,144, and falls with the shard count and the cache's size.
That is a cliff: a class above the limit gets only `ReadAhead`.

## When
A leader counts its classes once its node has had no message for 250 ms, and reports the census to the other leaders. Polling would have kept an idle cluster busy.
A count in the store would have added work to every write. A new census needs one write for each eight contexts, so a trickle of events does not repeat the copying.

Two mistakes, each found by a test or by a reader:
- A shard with only directory entries counted as empty and reported nothing, so its restarted leader heard no census in return.
- A node skipped the shards that it led. The balancer hands shards over under load, and the former leader then missed all their contexts.

## Result
| 40 simulated nodes, `opening` | fetches in second 1 | in second 10 | repeated runs in second 1 |
| --- | --- | --- | --- |
| `ownership`, before | 1,997 | 440 | 1,022 |
| `ownership`, after | 0 | 0 | 6 |
| `scatter`, before | 2,041 | 396 | 2,051 |
| `scatter`, after | 0 | 0 | 8 |

The real shape had no fetch in 11 s under either placement, on 5 simulated nodes with 80 shards. A node's cache then estimates 16 MB for `opening`, and 90 to 104 MB for the real shape.
Warming ended within 2 s and 3 s, and never started during a simulated import. On 5 processes with 50,000 students, 24,780 requests had no fetch under either placement.

After a restart of those 5 processes, the same trace had 7,688 fetches. The counts suggest that three nodes led at first, and that the others got their shards back under load.
A node that leads nothing has no address on the commit channel, and is not warmed. That is open.

A stale copy costs one round and one run, as a miss does. It costs more if the context has moved (a prepare, and then the fetch), or if each
correction leads the run to another stale field. The effect of the copies on young collections was not measured.

## Every other reason for a second round
Events in one second of 20,000, in the first and the last second. The real shape's last second had delayed notices without `Awaited`.

| reason | `opening` | under `scatter` | real shape | under `scatter` |
| --- | --- | --- | --- | --- |
| held by the client for a probe | 85, 0 | 85, 0 | 103, 0 | 101, 0 |
| a rejection, which prepares and then confirms without a sync | 27, 42 | 27, 42 | 45, 81 | 45, 82 |
| a wait for access | 4, 3 | 8, 3 | 3, 5 | 4, 5 |
| a stale plan without a wait | 3, 1 | 4, 2 | 3, 7 | 3, 8 |
| not staged | 0, 2 | 0, 3 | 0, 1 | 0, 1 |
| a fetch, a hand-down or an unknown home shard | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| total, % | 0.6, 0.24 | 0.6, 0.25 | 0.8, 0.47 | 0.8, 0.48 |

Real processes hold access for longer. The small catalog above, whose sections fill within seconds, had 0.6% stale plans and 0.3% waits on a busy machine.

The probe stays. It is what keeps an idle client from an unknown outcome ([the client](client-failure-detection.md)), and costs one round trip without a sync.
Standing access adds no round while it is built up. Under `scatter` a plan only has one more participant until then.
