# An independent trial of format 6

A tester who had written none of the changes since 2bf353c8 checked them on real processes, with plain use and ordinary faults.
The trial found no lost data and no wrong answer. The machine was heavily overloaded and up to three fifths of a run's answers were refusals, so no time or rate here is a figure.

## Promises and checks

Clusters had 3 to 5 nodes, most with a network namespace for each node. Faults came alone or in pairs, and mostly hit the busiest node: pauses, kills, reboots, an empty disk, a cut link,
isolation from the other nodes while clients still reach it, and a kill of all nodes that loses their boot markers. None of these drops unsynced writes.

| promise | check | commits | result |
| --- | --- | --- | --- |
| Local reads, reused runs, skipped cache updates and automatic moves keep strict serializability | A new application races for a limit of 6 and posts to two exact counters, whose busy pair changes every 15 s. Backups, deployments, moves and dry runs overlap the faults. A new checker looks for a cycle, real time included, and bounds each read of an escrow counter | a63f1ec2, e38918c0, 3a3fa166 | 134,978 requests with 36,881 local reads, 24,517 reused runs, 136 gathered and 72 returned contexts: passed |
| A deposed leader answers no local read | Every node's HTTP endpoint reads and writes one register, while its leader is isolated, paused or both | cf992dc1, 3a3fa166 | 60,200 answers in 33 rounds: passed |
| The same promises for other traffic | `last_seats`, `administration` and the marketplace's `flash_sale`, twice each, with their own checkers | a63f1ec2, e38918c0, 3a3fa166 | Passed. The marketplace gathered 609 contexts. `administration` spread 11,041 and returned 9,912 |
| A message exists only if its event commits, arrives at least once with one id, and in order for its key | The same application. Two Java subscribers of different class versions are killed and paused, two HTTP subscribers abandon or split batches, and one subscription is read only at the end and after a restore. Deployments change the value's class. The order of first deliveries joins the checker's graph | as the first row | Passed, also for the restored backlogs and positions |
| The rest of [publishing](../docs/publishing.md) | Limits, bad names and parameters, leases, stale receipts, retention, a full backlog across a kill of all nodes, a removed class | a63f1ec2, 3a3fa166 | One defect, below |
| A refused key can be retried, and takes effect at most once | Lazy clients start before the cluster, and repeat keys alone, racing and through `withRetries`, while a backlog fills and empties. Keys are repeated over HTTP after a kill of all nodes, and in a restored backup | cf992dc1, 3a3fa166 | Passed. In the first run 1,088 of 2,343 refused keys committed later |
| Older data opens whole | 174a0edb and 2bf353c8 each run that application and a bank with timers and keys, are backed up, and are killed under load | a63f1ec2 to 3a3fa166 | Every acknowledged write was present in the directories, and every backup was a consistent cut. The first application then deployed a version that publishes, and its messages arrived |
| `explain` changes nothing; a starved node hands over its shards; the status page names a paused node | Tried once. The node was stopped for 60 of every 90 ms | cf992dc1 | It led nothing 5 s later, and led again 30 s after its release |

**Spreading needs a saturated loop,** which a shared machine cannot provide. `administration` and the second run of the first row used a build whose thresholds for spreading were zero, and whose return period was 3 s.
So the moves were tested, and their trigger was not.

## Can the checks fail?

The new checker reported all five errors that were planted in a real history. Two defects were also planted in the runtime:

| defect | result |
| --- | --- |
| A local read ignores writers that hold its context | One stale read of an escrow counter among 3,427 local reads |
| A local read does not wait for the confirmation of the term | **The first scenario passed.** Its reads were probably too sparse for the moment before an isolated leader steps down. The scenario of the second row was written for that, and showed 414 uncommitted and 244 stale answers in 12 rounds |

## Findings

- **An unknown query parameter was ignored on the routes of subscribers,** so a misspelled limit gave 200 and the default. Fixed in 105e9596.
- **One `unknown` outcome without a fault of a node,** in `check-promises --seed 8102 --nodes 4 --rate 250` at 7e45a7db. A large read with an idempotency key got no outcome within 8 s, and its retry committed.
  It overlapped a deployment and a move, two starved nodes had just handed over their shards, and most large reads were refused at their deadline. That fits the known issue of starved nodes, but the cause was not found, and it did not recur.
- **`check-promises` published nothing, and its counters showed at most 39 local reads.** It now checks messages, and reads single contexts. It reaches reused runs and gathering, but neither spreading nor a return.
  Its local reads are still too few to replace the scenario of the second row, which is not in the repository.

Two false alarms. The first version of that extension reported 16,130 violations. Jackson had sent a new `isPublishing()` as a member of each command, so every HTTP call was a 400 or a key mismatch.
And at 7465f971 a restored backlog had three messages more than expected. Of two concurrent calls with one key, one was refused and the other committed, which the new rule allows.
The driver still applied the old rule, and did not count the commit. With it counted, that record of 42,280 requests has no violation. The other ten scenarios of that repetition passed.

Not tried: `recover` with messages, five replicas, several loops per node outside the upgrade of the bank, huge reads, and the Spring Boot starter.

## Changed tests

Every test that was changed or deleted between 2bf353c8 and e31bf9af was read. Those not listed here only follow a renamed counter, method, path or format number.

| test | verdict |
| --- | --- |
| `BacklogTest.slightOverloadIsRefused...` | **Looser:** the first refusal comes after 4.4 s instead of 3 s. It pins the new rule within 20 ms. Accepted |
| `CpuOverloadTest.WithBalancer` | **Looser:** the ceiling on goodput rose from 5,000 to 5,375. It is derived from the cost of a message, and the floor is unchanged. Accepted |
| `ONE_OUTCOME` in `check-promises` | **Looser:** a key may be refused and later commit, as its new rule says. A refusal after the known outcome, and a commit that no call was left to run, are still violations. Accepted |
| `ReturnChecker`, itself new | **Looser:** its 60 s gained two return periods, which is at most 5 s in a scenario. Accepted, since a restored cluster has a period of 30 s |
| `ColocationTest`, now `GatheringTest` | **Lost** its test of the delay after a failed move. That has been added again, and the rest is stricter |
| `ElasticityTest` | As strict. Its hot shard gets 2,500 events/s instead of 300, because low load no longer moves a leader, which `LeaderLoadTest` asserts. Spreading moved to `SpreadingTest` |
| Two deleted cases of `BalancerTest` | Replaced by `LeaderLoadTest` on the real protocol, and by `LoopsTest` for the return. Neither has 40 nodes |
| `DroppedStateTest.purgeReaches...` | As strict. The test was wrong: a creation that commits after its field is added again must fill it |
| `HandedRunTest`, `CarriedGrantTest` | As strict. Their setup avoids a new shortcut, so that the same race occurs |
| `CollectionInterfacesTest`, `IterationPacerTest`, `JvmSizingTest`, `MonitoringIT` | As strict. Contexts cannot use a parallel stream, the pacer's bounds are scaled, and the page's case moved to `StatusPageIT` |
| `DryRunTest`, itself new | **Narrower:** the same assertions, but with gathering disabled, so that its contexts stay apart. The trial's dry runs had gathering on. Accepted |
| `ClientProtocolTest.overloadedShardGetsFewRequests...` | Stricter than at 2bf353c8: exactly 6 requests are sent, instead of 200 to 300. It expected 2 until a first refusal granted four permits |
| `SnapshotReadTest`, `SnapshotCutTest`, `DegradedNodeTest`, `ContendedBackupTest`, `HistoryRecorder` | Stricter |
| `ColocationIssueTest`, `ContentionRefusalsTest`, `SaturationIssueTest` | Expected failures that are now plain tests |
