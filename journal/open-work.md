# Open work

Figures are from 32 virtual cores, loopback and one disk with syncs of about 1 ms. *Short* means 8 s after 3 s of warm-up, on 40 nodes at 20,000 requests/s.
Stored format 5 and wire version 5 have landed, with a fixture: the next change of a format is 6.

## Wrong answers (issue 31)

Every rule is built, with a test that failed before and its own entry. The limits that remain are in [the fault model](../docs/fault-model.md).
An [independent trial](format-5-trial.md) at 224a38ed found no loss and no wrong answer: directories and backups of 7e05279 and 174a0edb open whole, and `check-promises` passes with seed 352817.
[The changed tests](review-of-changed-tests.md) were reviewed. The main job passed its checker on 40 nodes at b22e8011, in three runs of 10 s.

- **Kept,** because stored data needs them: `DeclarationStubs`, `EnumStub`, `Schema`'s look-up by plain method id, and the example's `beginImport`.
- **The rules added more code than they removed,** apart from follow-ups, record constructors and `cluster start`.
- **Needless refusals.** After the upgrade of a cluster that was ever deployed to, `if (this == o) return 0` in `compareTo` rejects on equal values until `--reuse-stored identity`. A changed string constant can need `--drop`.
- **Unchecked at the founding:** `transient` fields, and with `tenure node --app` unsupported Jackson annotations on an enum. Next: call the two checks of `deploy` there.
- An HTTP argument that omits a member now gets its default, also if no deployment added it. [Why](json-members.md).
- Not tried on the real thing: a chroot, a cgroup, and the witness's effect on commit latency.

## Contention (issue 32)

| part | state |
| --- | --- |
| Refusal codes, the `flow` package, `EventState` | Built. `ShardLinks` and `RetryTimer` are still in `commit` |
| [Step 1](one-bound-on-running-events.md) | Built. A purely fixed window collapsed, so one rule on long waits stays. Constants: 45 to 20 |
| [Step 2, and gates on several shards](large-reads-on-snapshots.md) | Built |
| [Step 3](yield-on-demand.md) | Built. No clear gain by itself |
| Step 4: [late effects](late-effects.md), [carried grants](carried-grants.md) | Built. No real figure by itself |
| Step 5, gathering and moving back | Not started. `Colocation` remains |
| Less work on a contended owner's loop | Not started |
| [Overload and slow links](client-limiter.md) | Three of five rows are fixed, in the simulator. Starved nodes and sixfold overload remain, and "no election without a fault" is not established |
| `tenure hot` with holders and anchors; `tenure explain` | Not started. `hot` does not show writers at gates |

| load, short single runs | before | after | target |
| --- | --- | --- | --- |
| `administration` | 36% refused (e706e061) | none refused, p99 44 ms, checked (2a9707ae) | 30 ms |
| `general_education` | 2.4% refused (e706e061) | none refused, p99 24 ms, unchecked (077c6f69) | 30 ms |
| `last_seats` | 10 to 12% refused (8b89ca37) | none refused in two windows of 1.8 s, p99 231 and 356 ms, unchecked (077c6f69) | 30 ms |

Not measured on a quiet machine: `scatter`, `student_scripts`, `batch_jobs`, `cohort_bursts`, the marketplace, a report beside `opening`, and the pause and kill of the hot owner.

Next, in order:
1. Measure the marketplace and `last_seats` with and without `--disable carried-grants`. **A regression is possible:** `flash_sale` on 3 nodes of a saturated machine had 6,383 refusals before carried grants and the choice of the anchor by order, and 12,036 to 15,623 after. The baseline is one run, and [neither part explains it](carried-grants.md).
2. Measure `administration` under `scatter`. One run on a saturated machine refused 38%, and a third of its gates timed out.
3. Shorten a gated writer's two waits of 8 ms, the likely cause of the 44 ms.
4. Step 5, then the owner's loop, then `explain`.
5. Split `Event` and `Attempt`, which have both grown: the waiting rule can be its own class.

At f302d59c, 3,000 fresh seeds of each of the six simulator workloads pass; the target is 50,000. Backups with carried grants have had only 220 seeds, and deployments none.
Two rules differ from the plan: a snapshot read may read the time, and a huge read of several shards is refused instead of taking access.
**To review:** `CpuOverloadTest`'s upper bound on goodput rose from 110% to 120% of its nominal capacity after the goodput reached 112%. Its lower bound is unchanged, and the leader's true limit is 125%, two messages an event.
In `OverloadTest`, one setup waits 4.1 s instead of 1.1 s, so that its contention mark lasts through the test, and another stalls the receiver's log instead of the sender's. Their loads and assertions are unchanged.

## Cost (issue 33)

| change | gain |
| --- | --- |
| [Record logs](record-logs.md) and a cache of freed blocks | Saturation of 3 nodes from 104-107 to 114-120 thousand/s; 209-220 to 197-201 µs an event (5 s, unchecked) |
| [Outcome queues](outcome-queues.md) | 2.8% of the loops, by profile |
| [Claim summaries](claim-summaries.md), [no validation of what was just read](validation-by-sequence.md) | 9% of a leader's CPU in one JVM; `bank` and `tpcc` not measured |

The target of 110 µs and 200,000/s is far off. One guard for a context's unchanged fields was not built, since even dropping those claims gained only 1.9%: the cost is [cache misses](row-misses.md).

Next, in order:
1. Skip needless updates of the coordinator's cache: 6% of a leader's CPU, measured and [described](claim-summaries.md), but not tested or merged.
2. [A minimum tick and speculation](speculation-and-minimum-tick.md): 23% of the CPU at 20,000/s, and a tenth at saturation. Both are measured, and neither is merged.
3. The cheap read. Check that the window of 128 does not limit saturation on few shards.
4. The placement controller, counter shares and the first seconds: not started. The hot loop is 97% busy at saturation.

## Scale-out (issue 34)

Not started.

## Applications (issue 35)

[Diagnostics](diagnostics.md) and [list, inspect, export, migrate and recursive deletion](export-from-the-backup-cut.md) are built. Parts 3 to 8 are not started; refusal codes are ready for part 4.

- Not measured: any of them at 20,000 requests/s. Each event allocates about 90 bytes for its timeline.
- The worst gap: exporting a small class copies the whole cluster, 7 s for 60 contexts. Next: filter the stream on the leaders.
- Over HTTP, a result that arrives too late gets the message for a changed result type.

## Operation (issue 36)

Not started.

## The final check and the manual (issue 37)

Each package has a `package-info`, and the journal's index marks superseded entries. Twelve pages are 17% shorter, but the docs as a whole have grown; half their size was not reached.
The figures in `README.md`, `performance.md`, `faults.md` and `separate-machines.md` are of commits before 174a0edb, except for the hard workloads.
The module for values and schemas, and the single fault injector, are not started.

The independent check of the new mechanisms ran on 3 to 6 real nodes of a saturated machine, last at 7bffe484, and found no loss and no wrong answer.
- Six seeds of `check-promises`, which now sends large reads, had no violation.
- `administration` and `last_seats` passed their checker under faults in both placements, and so did the marketplace. Exports, listings and migrations under faults, and the upgrade from 174a0edb, were exact.
- It found that a refused command printed its refusal's encoding, which f9df0303 fixes.
- One older history check reported `answers differ`: a repeated keyed HTTP call was `committed` with the documented `decoding_error` in place of its result, since its node could not load the application in time.
