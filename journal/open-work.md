# Open work

The bug round that began at 3c12e536 writes [version 9](version-9.md). Every further format of the round belongs to it, is gated on it or ignored by version 8, and needs a fixture beside `format-9`.
The README lists the open bugs. Issues 43 to 48 are all open.

## Scripts

108 of the round's 115 regression scripts are right, one of them ported as its README says. They ran on a busy machine, on 9e0377a9, 2062d5e3 and c5bda908, and their controls mostly when each fix landed. Still wrong:

| kind | scripts |
| --- | --- |
| A failed shard blocks others | `events-for-failed-shard-*`, `failed-coordinator-keeps-*`, `reads-of-failed-shard-*`, `staged-plan-blocks-*` |
| The deadline | `new-http-connections-wait-past-deadline` |
| Storage | `refused-keyed-calls-fill-storage` |
| Operating | `old-client-with-admin-token-is-refused` |

`concurrent-reads-of-remote-maps-*` was wrong in 4 of 7 earlier runs, with `unknown` reads at a load average over 45. The older directories of scripts were not run as a whole.

## Lost data and wrong answers (issue 43)

Every script of these kinds is right. Three independent testers made 20 new finds at 3c12e536, and five more made 26 in and around the fixes. These remain, worst first:

1. [A supplied record component changes](bugs/supplied-component-changes.md) in four ways. Two repairs of this rule added analysis and each left gaps; try storing the default once instead.
2. [A forced recovery loses moved or merged data](bugs/recovery-loses-transferred-data.md). Decide it together with the cost of counter shares.
3. Beside a node of version 8, `recover` leaves indexes wrong, and a rollback during a moved migration repeats calls.
4. The other rows under "Data and answers" and "Security" in the README. Several have no test.

- No tester has tried a696c727 (Kotlin constants, arrays), c97d3d3c (two founders), the adoption of a subscription's id, or the last repair of `IgnoredFields`.
- Not seen to fail without their fix: `AccessAnalysisTest`, `RevocationTest`, `HttpCapacityTest`, `InternalRoutesTest`. The bounds for watches, polls, prepared writes, spooling and installations have no test of their own.
- Testers reviewed the changed tests. Looser than before: `JacksonAnnotationsTest` accepts `passwordHash` as input, `EventRoutesTest` supplies its own `@Internal` rule, and `DeploymentModel` exempts changed defaults. Not reviewed: `KotlinClassesTest` in a696c727, and `InPlaceReadTest`.
- Weaker by design, since the behaviour changed: `MissingMemberTest`, `DroppedStateTest`, `StoredGrowthTest` and `ChangedStateTest`. The model's rule for absent components changed after seed 2021 failed, and a tester reviewed that.
- After an upgrade, removing a published field needs a confirmation, since 3c12e536 recorded no message layouts. A tester's script expects none, and fails by choice.
- [The model](model-of-changing-classes.md) finds all five kinds when their fixes are reverted. It passed 20,000 fresh seeds at 6124eb87, and 800 after 18dc091c changed its rule for defaults. It omits added shards, partly lost events and enum changes.
- 4,800 fresh simulator seeds of eight workloads ran on c5bda908. `quotas` 41000325 exceeds the checker's search limit, and passes with a higher one in a scratch copy.
- Leads: a converting JSON setter changes or rejects values that 3c12e536 took unchanged (`[3,3,1]` through a `Set`, `10` through a `double`). Outcomes that 3c12e536 stored have no roles. A backup of version 9 restores into an unfinalized cluster.
  A recovery from a deposed leader's uncommitted entries may revive refused events. `SubscriptionRepair` keeps the old record of a subscription that was created again.

## Limits (issue 44)

[Every buffer has a bound](memory-bounds.md), and `MixedLoadIT` runs the mix. Open: the refused keys; [a burst on a small disk](bugs/burst-fills-a-small-disk.md); [indexed assignments at the limit](bugs/indexed-assignments-refused-at-the-limit.md), which is a regression;
leader changes under huge index look-ups; `found` with an oversized application; K10, K43 and K44; and the run of 30 minutes. Dead letters can be discarded only singly.

## The deadline and outages (issue 46)

Watches and HTTP polls are done. Exclusive admission, unlogged grants, staged plans, standing copies, new HTTP connections and the pause under `administration` are untouched.
Creating a subscription takes several rounds of up to 8 s each in Java.

## Other promises (issue 47)

Done: the valid programs, rows 1 to 7 of the site, the refused restore, the Kubernetes rollout (not run) and the alert for damage. Open: the old client with `admin.token`, the smaller faults of the site and the status page, the loosened tests, and the contradictions between the documents.
The promise that four of five resume unaided after a power loss is [withdrawn](bugs/old-disks-vouch-for-each-other.md).

## Speed (issue 45)

Not begun. [No cost of the fixes shows in the main job](cost-of-the-bug-fixes.md); their cost under contention and with keys is not known.
Two tables show where the time goes, [on one machine](where-the-time-goes-on-one-machine.md) and [on forty](where-the-time-goes.md). Redo them after each big change.
[Performance](../docs/performance.md) and [separate machines](../docs/separate-machines.md) have the figures of 7a4e75a7.

Single runs of 3c12e536 add to them: a pause under `administration` refused 95 and 1,661, and `batch_jobs` 47. Three nodes sustained 100,000/s. 200 nodes at 10,000/s had a p99 of 84 ms.
The rest of this page is the state at that commit.

### Contention (issue 32)

All five steps are on by default, and most targets of latency are missed. These figures are single, short runs.

| load, 40 nodes | state | target |
| --- | --- | --- |
| [Marketplace](convoys-on-a-gathered-shard.md) at 10,000/s | `steady` refuses 5%, mostly in the warm-up. `flash_sale` refuses 13%; a draft refused none at 7,000/s. One loop is full, with a flat profile | none refused, 50 ms |
| `batch_jobs`; `cohort_bursts` | p99 303 ms at 3b05906e; 650 ms and 59 refused, from 4,447 | 100 ms |
| [A report over 400,000 students](huge-reads.md) | the first of three was refused, and the others took 4 s. Writers have a p99 of 37 ms | 30 ms |
| [A pause of the hot owner](gates-in-a-failover.md) under `administration` | thousands refused at 7a4e75a7. Before its shorter backoff, writes took 0.9 s and audits up to 1.9 s | 1 s |
| [Fourfold overload](sudden-overload.md) | simulated: 88 to 92% goodput. Not shown on real processes | 80% |

- Commits 605cd14d to 325059df have a livelock, which 67d75523 reverts. Skip them in a bisection.
- `unknown` occurs without a fault on starved nodes.
- Not done: the table of ablations on real processes, and a third of the [constants](sudden-overload.md).

Next: a writer that yields at a gate asks again only after it opens; wider inlining for a gathered loop, which was 13% in the simulator.

### Cost (issue 33)

| measure | state | target |
| --- | --- | --- |
| Worst second at 20,000/s on 40 nodes | 21, 12 and 13 ms, at 930 to 970 µs a request: no gain over 174a0edb | 10 ms, 550 µs |
| Sustained on 3 nodes for 30 s | no run was sustained: 120,000/s had a p99 of 50 to 54 ms, and 110,000/s refused 7,237 on a busier host. Tarantool sustains 100,000/s | 200,000/s |
| A step to 100,000/s with 80% on one department | none refused in one run, with a p99 of 1.4 s while it [spreads](spreading-under-overload.md). Drafts refused 15,000 to 118,000 | none refused |
| 80% reads | 264,000/s at 3d38228b | 400,000/s |

- [The hot department's loop sets the rate](idle-cores-at-saturation.md), which is why cores are idle at saturation. [What an event still costs](what-an-event-still-costs.md) has the ceilings.
- A draft held 135,000/s for 22 s on one host, and 7a4e75a7 refused at that rate on another. Spreading raised the saturated rate in one run, and lowered it in another. Neither is explained, and a regression is not excluded.
- The rule that a cluster without spare cores does not spread has no test. The fix of p50 at 2,000/s on nodes with several loops is unconfirmed.

Next: a move that takes its access first, so that it plans once; four shards for each loop, which gave 158,000/s.

### Scale-out (issue 34)

All six parts are built, and nearly every target of speed is missed.

| target, on 4-core machines with steal | state |
| --- | --- |
| Worst second of the main job within 30 ms | 84, 289 and 179 ms |
| 300,000/s on 40 machines, with a p99 of 100 ms | only 40,000/s had that p99; 233,000/s are answered |
| 4 million students at 200,000/s | 8.5% refused in the 37 s that the hot department takes to spread, and [its contexts return during the peak](where-the-time-goes.md) |
| A zone's loss | 7.5% refused while it lasts, and 2.9% for 19 s after its return |
| A starved machine | met: it leads nothing after 3 s |
| [Growth from 3 to 40](adding-shards.md), on an earlier commit | nothing refused meanwhile; 92% of the most answered |
| [200 nodes on one machine](hundreds-of-nodes.md), on an earlier commit | 20,000/s with a p99 of about 100 ms, after refusals in the first 6 s. 400 were not run |

- **Possibly a regression:** 40 machines refuse 4% at 140,000/s, against 0.5% at 47285dc6, and 10 machines refuse 10% at 60,000/s, against none. The hosts differed. Ten machines never spread the hot department; suspect the guard of f8e0c514 and 28719c5c.
- Automatic moves can be refused as `overloaded`.

Next: both commits on one cluster of ten; then spreading by size, before the load comes.

### Applications (issue 35)

All eight parts are built, and [an independent application](independent-application.md) used them.

- Not measured at 20,000/s: an export, a publish in every event, the repaired [cost of a named token](named-tokens.md), and 10,000 streams over HTTP.
- Boot 3.5 needs `netty.version`. The distribution's README names scripts that it lacks.

### Operation (issue 36)

All four parts are built. A [rolling upgrade](rolling-upgrades.md), its rollback and its finalization refused nothing at 20,000/s on 3 nodes, in one run of 36cc4423. It was not run on 40.
The runbook's installation was tested at 300 requests/s. The container file was not built, and the dashboard not opened in Grafana.

Next: `upgrade wait` should wait until the leaders have returned.
