# Open work

Figures are from 32 virtual cores, loopback and one disk with syncs of about 1 ms. [Performance](../docs/performance.md) has the current ones with their method; those here are single runs of 8 to 30 s unless it says otherwise.
Stored format 6 and wire version 6 have landed, with a fixture: the next change of a format is 7.

## Wrong answers (issue 31)

Every rule is built, and none is known to remain. Independent trials of [format 5](format-5-trial.md) and [format 6](format-6-trial.md) found no loss and no wrong answer. The limits are in [the fault model](../docs/fault-model.md).

- **Kept,** because stored data needs them: `DeclarationStubs`, `EnumStub`, `Schema`'s look-up by plain method id, and the example's `beginImport`.
- **Needless refusals.** After the upgrade of a cluster that was ever deployed to, `if (this == o) return 0` in `compareTo` rejects on equal values until `--reuse-stored identity`. A changed string constant can need `--drop`.
- **Unchecked at the founding:** `transient` fields, and with `tenure node --app` unsupported Jackson annotations on an enum. Next: call the two checks of `deploy` there.

## Contention (issue 32)

All five steps are built and on by default, and so are gates on several shards, [reused runs](reused-runs.md), `tenure hot` with anchors and [`tenure explain`](explain.md).
Contexts [gather](gathering.md) at their nearest common ancestor, not their dominator, and [return](returning-moved-contexts.md). Not built: fetching all of a run's misses together, and batches at the anchor.

| load, 40 nodes at 20,000/s | state | target |
| --- | --- | --- |
| `student_scripts` | none refused, p99 24 ms | met |
| `last_seats` | none refused, p99 36 ms; 160 to 380 ms in the first two seconds | 30 ms |
| `general_education` | p99 31 ms; 705 refused in the warm-up | 30 ms |
| `administration` | none refused, p99 41 ms, and 63 on a busy host. [Without any audit](writers-at-gates.md) it had 26 ms | 30 ms |
| `administration` under `scatter` | none refused, p99 99 ms | 50 ms; probably needs epoch cuts |
| `batch_jobs`; `cohort_bursts` | p99 308 ms; 3,428 refused in the first burst. [Not fixed](contended-code-shapes.md) | 100 ms |
| Marketplace at 10,000/s | `steady`: 8.5% refused once warm, from 54%. `flash_sale`: 47% in 9 s. One loop is full | none refused, 50 ms |
| A report over 400,000 students beside `opening` | **[Always refused](huge-reads.md)** at its 6 s deadline. No writer is refused | 30 ms |
| Pause and kill of the hot owner | slowest request 1.1 s in `last_seats`, and 3.1 s in `administration` | 1 s |
| [Fourfold overload](sudden-overload.md) | simulated: 88 to 92% goodput. Real: no election, but the goodput was not shown | 80% |
| Requests beside an overloaded owner | simulated p99 48 to 78 ms | 25 ms |

Open bugs, none of which loses data:
- `unknown` without a fault, with a thousand clients on slow nodes, with keyed overload, and at 100 messages/s. The tester saw one more under a deployment on starved nodes.
- `StarvedNodesTest` has little margin: 2 of 16 other seeds leave unknown outcomes, and its goodput fell to 4,075 against a bound of 4,000.
- About one automatic move in a thousand fails without a fault. `GatheringTest`'s case of a stale cached copy passes without its fix.
- A context that is only read locally looks cold, and `explain` does not show an anchor that a near limit chooses. "Bid by `Ref`" rose from 4.9 to 11.8 runs an event, unexplained.

Next, in order:
1. The marketplace and bursts: skip the anchor's first run, or run its queue as one batch.
2. Huge reads: a longer deadline for a read that holds no access, and decoding while fetching. Find why two of five cuts lost a snapshot.
3. A gate whose holder's node is paused or dead.
4. The table of ablations on real processes, and 50,000 seeds with backups and deployments. At 7465f971, 2,000 fresh seeds of each of seven workloads pass, and 6,000 more of `lists`.
5. The layer has [93 constants, against 100](sudden-overload.md) by the same count. The goal is a third.

## Cost (issue 33)

| measure | state | target |
| --- | --- | --- |
| Saturation of `opening`, 3 nodes | 119,000 to 135,000/s, at 160 to 180 µs | 200,000/s sustained, 110 µs |
| Sustained and checked, 12 s, on a busy host | 80,000/s; at 100,000/s only the warm-up refuses | |
| Saturation with even traffic | 153,000 to 170,000/s | |
| 80% reads, with [local reads](local-reads.md) | 252,000/s, from 189,000; the busiest loop is full, and 11 cores are idle | 400,000/s |
| 20,000/s on 40 nodes | worst second 13.5 ms, 874 µs a request | 10 ms, 550 µs |

**Tuning has stalled.** [No step of prepare, commit and apply](commit-path-ceilings.md) is over a ninth of an event, and [a run's cost](cost-of-a-run.md) is its path length, not its garbage. Both entries list what failed.
[Speculation and a minimum tick](speculation-and-minimum-tick.md) gave most of the gain. Halving needs a new representation across the store, the log and the run.

- **Placement.** One controller gathers, [spreads](load-spreading.md) after 4 s of saturation (119,000 to 131,000/s), and lets a [shared context follow its owner](affinity.md). That moves no student: it needs a directory in the client. `ShardSplit` is still a separate mover.
- **The first seconds.** A step to 55,000/s refuses nothing, and one to 100,000/s refuses for 3 s. No slow second occurred in 26 s at 80,000/s, so their cause is unknown.
- **Counter shares** are not started. Followers still take 7% of a saturated loop.

Next: shares, since the hot loop stays at 93% after spreading; followers off that loop; the client's directory; speculation on nodes with one loop, which is not measured with the wider warm-up.

## Scale-out (issue 34)

Parts 1 and 2 are built: [core waits](core-waits.md) and [leaders by load](leaders-by-load.md). Neither has run between machines or with real steal.
A starved node hands over within 3 s, but the simulated p99 stays at 7 to 9 ms against a usual 3, which misses 1.5 times. Caches are not warmed before a return. Parts 3 to 6 are not started.

## Applications (issue 35)

Parts 1 to 4 are built: [diagnostics](diagnostics.md), [export](export-from-the-backup-cut.md), [publishing](publishing.md), [retries of refused keys](refused-key-retries.md) and [the client](client-for-services.md). Parts 5 to 8 and the site are not started.

- A publish in every event at 20,000/s had 1.5 times the usual p99, on a busy host. An export at that rate is not measured.
- **One key from many shards collapses** at 5,000/s, simulated. Handing down to the key's shard removes the refusals; the entry has two variants.
- Exporting a small class copies the whole cluster. Next: filter the stream on the leaders.
- Boot 3.5 needs `netty.version`, OpenAPI omits the topic routes, and `recover` has not been tried with messages.

## Operation (issue 36)

Parts 1 to 3 are built: [the status page](status-page-truth.md), [packaging and alerts](packaging-and-alerts.md). The container file was not built, and the dashboard not opened in Grafana.
Rolling upgrades are not started. Every build still calls itself `0.1.0-SNAPSHOT`, so `--version` cannot tell two apart yet.

## The final check and the manual (issue 37)

The docs have grown with each feature; half their size is not reached. `faults.md` and `separate-machines.md` have figures of commits before 174a0edb.
The module for values and schemas, and the single fault injector, are not started. CI takes about 20 minutes, and each format adds a minute to `ReleasedClusterIT`.

- The older regression script for histories needs its `Outcome.Refused` pattern ported, and its checker rejects the documented `decoding_error` and a refused key that later commits. The other scripts were not rerun on format 6.
- The only real-process scenario that catches a local read without a confirmed term is not in the repository; [the trial](format-6-trial.md) describes it.
- `RequestAdmission` and `ContextUnits` are over 500 lines.
