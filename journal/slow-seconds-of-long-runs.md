# The slow seconds of long runs

## Problem
Runs at high rates had disturbances of about 5 s, and at 110,000/s one of them refused requests. Snapshots were suspected, and [had been cleared](commit-path-ceilings.md).

## The cause: a marking cycle shrinks the young generation
`opening` ran on 3 nodes of 8 loops at 80,000/s for 50 s, with the collector's log. The runs are single and unchecked, on 24 cores of a busy machine.

Each young collection promotes 17 MB, so the old generation reaches G1's threshold after 20 to 25 s, on all three nodes within 3 s. A marking cycle follows, with a remark pause of 26 to 35 ms, and then five mixed collections.
G1 expected those to exceed its goal of 50 ms, although they took 16 to 28, and so cut the young generation from 965 MB to its minimum of 330. **Pauses then came three times as often, for 5 s.** A pause of any node stalls most requests.

| goal for a pause | pauses of all nodes in 2 s, outside a cycle | in the worst 2 s of a cycle | young generation in mixed collections | longest pause of the import |
| --- | --- | --- | --- | --- |
| 50 ms | 3 to 5, 37 to 86 ms in all | 12, 221 ms in all | 330 MB | 27 ms |
| **100 ms** | 3 to 5, 47 to 98 ms in all | 8, 97 ms; 7, 128 ms | 965 MB | 34 ms |

With 50 ms, the p99 of seconds 20 to 24 was 62 to 80 ms, and about 35 in the later ones. The second run was too noisy to compare latencies.

**Cost.** Where G1's estimate is right, as in a bulk load whose objects all survive, a pause may last 100 ms. This applies only to nodes with several loops and a heap limit of 8 GiB or more.

## What remains
- After an import, the young generation stays at its minimum for about 7 s of load with either goal, because G1 still expects the import's survival rate. So the first seconds of a step have three times the pauses.
- Once G1 has seen three cycles, it reserves the whole young generation in its threshold. One node with 550 MB of old data in a heap of 2 GB then marked every 7 s. A fixed threshold would end that, but mark without a break on a node with much data. Not tried.
- Class unloading is 15 of a remark's 18 ms. Without it, a deployment's old classes would stay until a full collection.
