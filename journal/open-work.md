# Open work

The bug round that began at 3c12e536 writes [version 9](version-9.md). Every further format of the round belongs to it, is gated on it or ignored by version 8, and needs a fixture beside `format-9`.
The README lists the open bugs. Issues 43 to 48 are all open.

## Scripts

After the speed work, 77 of the round's 115 regression scripts ran again, on e1deb8f6 and a busy machine: 70 were right, and two gave no result, since one needs its ported copy and one an old build. The others last ran on c5bda908. Still wrong:

| kind | scripts |
| --- | --- |
| A failed shard blocks others | `events-for-failed-shard-*`, `failed-coordinator-keeps-*`, `reads-of-failed-shard-*`, `staged-plan-blocks-*` |
| The deadline | `new-http-connections-wait-past-deadline` |
| Operating | `old-client-with-admin-token-is-refused`, which did not run again |

The older directories of scripts were not run as a whole.

## Lost data and wrong answers (issue 43)

Every script of these kinds is right. Three independent testers made 20 new finds at 3c12e536, and five more made 26 in and around the fixes. These remain, worst first:

1. [A forced recovery loses moved or merged data](bugs/recovery-loses-transferred-data.md). Keeping a copy at the source was tried and withdrawn; merges were not tried. **The main job now moves contexts and splits a counter in its first seconds,** so more data is exposed to this.
2. Beside a node of version 8, `recover` leaves indexes wrong.
3. The other rows under "Data and answers" and "Security" in the README. Several have no test.
4. A lead: widening a nested `float` may change a default that is built from `toString`. The last fix of [supplied components](bugs/supplied-component-changes.md) was tried only with its finder's script.

- No tester has tried a696c727 (Kotlin constants, arrays), c97d3d3c (two founders), the adoption of a subscription's id, or the last repair of `IgnoredFields`.
- Not seen to fail without their fix: `AccessAnalysisTest`, `RevocationTest`, `HttpCapacityTest`, `InternalRoutesTest`. The bounds for watches, polls, prepared writes, spooling and installations have no test of their own.
- Testers reviewed the changed tests. Looser than before: `JacksonAnnotationsTest` accepts `passwordHash` as input, `EventRoutesTest` supplies its own `@Internal` rule, and `DeploymentModel` exempts changed defaults. Not reviewed: `KotlinClassesTest` in a696c727, and `InPlaceReadTest`.
- Weaker by design, since the behaviour changed: `MissingMemberTest`, `DroppedStateTest`, `StoredGrowthTest` and `ChangedStateTest`. The model's rule for absent components changed after seed 2021 failed, and a tester reviewed that.
- After an upgrade, removing a published field needs a confirmation, since 3c12e536 recorded no message layouts. A tester's script expects none, and fails by choice.
- [The model](model-of-changing-classes.md) finds all five kinds when their fixes are reverted. It passed 20,000 fresh seeds at 6124eb87, and 2,000 after 29dabaa4 changed its rule for defaults. It omits added shards, partly lost events and enum changes.
- Leads: outcomes that 3c12e536 stored have no roles. A backup of version 9 restores into an unfinalized cluster.
  A recovery from a deposed leader's uncommitted entries may revive refused events. `SubscriptionRepair` keeps the old record of a subscription that was created again.

## Limits (issue 44)

[Every buffer has a bound](memory-bounds.md), and `MixedLoadIT` runs the mix. Open: [a burst on a small disk](bugs/burst-fills-a-small-disk.md); [indexed assignments at the limit](bugs/indexed-assignments-refused-at-the-limit.md), which is a regression;
leader changes under huge index look-ups; `found` with an oversized application; K10, K43 and K44; and the run of 30 minutes. The spools for an absent follower and a backup's copies are documented, but not capped by the disk's size together. Dead letters can be discarded only singly.

## The deadline and outages (issue 46)

Watches and HTTP polls are done. Exclusive admission, unlogged grants, staged plans, standing copies and new HTTP connections are untouched. The pause under `administration` refused nothing in one run, with writes of up to 1.1 s.
Starved nodes still leave outcomes `unknown`: in 5 of 60 seeds at 10 ms a message, and by thousands in 1 of 24 with 100 clients. A leader that is cut off from its peers only costs 840 ms, and a flapping partition cost 1,322 ms once.
Creating a subscription takes several rounds of up to 8 s each in Java.

## Other promises (issue 47)

Done: the valid programs, rows 1 to 7 of the site, the refused restore, the Kubernetes rollout (not run) and the alert for damage. Open: the old client with `admin.token`, the smaller faults of the site and the status page, the loosened tests, and the contradictions between the documents.
The promise that four of five resume unaided after a power loss is [withdrawn](bugs/old-disks-vouch-for-each-other.md).

## Speed (issue 45)

All five parts are on by default. [Between machines](holding-the-main-job-between-machines.md), a zone's loss and return and a round trip of 25 ms refuse nothing. That entry has the tables and what stands in the way, and [this one](speed-on-one-machine.md) those of one machine.
**Most other targets are missed.** Next, worst first:

1. **Regressions on one machine:** `cohort_bursts` and the marketplace are refused far more, a step to 120,000/s on 3 nodes is refused for 2 to 3 s, and the main job takes 6% more CPU. The causes are not isolated. Suspect the new trigger of spreading, which ignores whether the cluster has CPU to spare. Bisect the marketplace (e8f967f1, a26100bc, 3892f658).
2. 200 new nodes still refuse the brief's own load while the department spreads. They were not run after 4062d181, which may help.
3. The slowest machine sets the rate, and handovers follow steal. Ten machines gained nothing at 60,000 to 80,000/s.
4. Goodput at an overload's onset (`OverloadOnsetTest`). `ManyClientsTest` is within 6% of passing its expected failure, which would fail the build.

- **Controllers:** affinity, the spreading throttle, the gates' squared backoff and probing by lag are gone. The failure detector, a queue for catch-up and a filter of avoidances are new. Main source grew by 2,600 lines, against the aim of less code. Parking gains nothing for healthy shards, and could be deleted.
- Each change's gain is in its own entry, mostly simulated and from single runs. Between machines, the changes were measured only together.
- Two independent testers checked 6.7 million answers under about 300 faults, up to f84ab357, and found no loss or wrong answer in the speed work. They did not cover HTTP keys, five replicas, several loops or disk faults. **No tester has tried b3a74f31, 0e0e3632, 80769322 or 4062d181.**
- 20,000 fresh seeds of eight workloads passed at b3a74f31, before the last three of those.
- Looser by design, as a tester's review found: `BacklogTest` (the first refusal after 1.6 s, not 1), `OverloadTest` (896 handed events, not 128), `ClientProtocolTest` (suspicion after 290 ms, not 120), `LeaderLoadTest` (10 s, not 6), `SnapshotReadTest` (8 gates, not 6), and `SpreadingTest.largeSubtreesLeave*` (2.2 s, not 1.5).
  `MixedLoadIT` no longer reaches the backup's memory bound. The last repairs of these tests, and the [serial checker's](bugs/checker-exceeds-its-search-limit.md) new search, had no review. `LeaderLoadTest` failed once in a developer's checkout, perhaps on stale classes.
- Leads: a shard whose catch-up keeps overflowing may starve the others. A backup after one by the command of 3c12e536 said `another backup is running`, once. A node took a minute to become ready under overload and faults. A stuck loop should fail over in 1.5 s instead of 0.4, which was not run.
  A failover can elect a cold node. A new client with TLS has a slow first second. `cluster restart` does not wait for leaders. The 2.5 s load of `IncreasedRoundTripTest` has refusals in 3 of 60 seeds.
- Not measured again: the 30 minutes on shared cores, `scatter`, `general_education` on a quiet machine, reports over all students, and a backup between machines.
- Commits 605cd14d to 325059df have a livelock, which 67d75523 reverts. Skip them in a bisection.

## Left from earlier work

### Applications (issue 35)

All eight parts are built, and [an independent application](independent-application.md) used them.

- Not measured at 20,000/s: an export, a publish in every event, the repaired [cost of a named token](named-tokens.md), and 10,000 streams over HTTP.
- Boot 3.5 needs `netty.version`. The distribution's README names scripts that it lacks.

### Operation (issue 36)

All four parts are built. A [rolling upgrade](rolling-upgrades.md), its rollback and its finalization refused nothing at 20,000/s on 3 nodes, in one run of 36cc4423. It was not run on 40.
The runbook's installation was tested at 300 requests/s. The container file was not built, and the dashboard not opened in Grafana.
