# Large reads run on snapshots, behind gates

## Problem
A read of a busy subtree took access to thousands of contexts, found them stale, and ran and validated again while it held them. Readers overlapped, so writers never got in.
At 174a0edb, 94 audits a second got 77% of 20,000 requests/s refused on 40 nodes, with the machine mostly idle.

## Decision
The read takes no access. It runs on a snapshot of each of its shards, and counts only if no writer held a context that it read. A gate drains the writers once, so that such a snapshot exists.
[The protocol](../docs/protocol.md#large-reads) has the rules.

| option | verdict |
| --- | --- |
| Keep taking access, with a rank | The collapse above |
| The backup's cut | Pauses every commit of the cluster for up to 50 ms, and has one user at a time |
| Epoch cuts | Pause nobody. In a prototype even an unsafe read with no access, the bound for any cut, gave 21 to 24 ms against 20 to 23 for a gate. Not built |
| A gate that stops every write | Safe, but then no writer may pass it, and ranked events must |
| Gates that only help progress, and a check of every run against its snapshot | Chosen. No timeout or lost message of a gate can give a wrong answer |

On several shards, taking each snapshot after all have drained is not enough: a write can commit on one shard after its drain, and a later one on another before its snapshot.
So each shard also reports the contexts written since its drain, a snapshot names its drain by term and number, and the term is confirmed after that request.

## Result
`LargeReadLoadTest` has 100 audits of 20 ms a second among 4,000 transfers, in simulated time. These are single runs.

| transfers' p99 | with access | on snapshots |
| --- | --- | --- |
| `ownership` | 627 ms | 14 ms |
| `scatter` | 405 ms | 13 ms |

About 4,000 lines were added with the tests, in the new package `read`, `Gates` and `ReadSnapshot`. `--disable snapshot-reads` turns it off.
Each trap is a case of `SnapshotReadTest` or `SnapshotCutTest`. The test of shared runs first missed a removed rule, because its late call needed no gate.

## Not measured
The gain on real processes by itself, that of shared runs and of the pause between gates, and a report over all 400,000 students.
