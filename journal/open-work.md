# Open work

[Performance](../docs/performance.md) and [separate machines](../docs/separate-machines.md) have the figures of 7a4e75a7, with their method. Three changes of the product are later: a timer's minimum time (5100436a), a refusal to add shards without an active node, and the restored [backoff of gates](gates-in-a-failover.md).
Stored format and cluster version 8 have landed, with a fixture. The next change of a format is 9, and must be [gated on the active version](rolling-upgrades.md).
No lost data or wrong answer is known. The README lists the open bugs.

Two tables show where the time goes, [on one machine](where-the-time-goes-on-one-machine.md) and [on forty](where-the-time-goes.md). Redo them after each big change.

## Contention (issue 32)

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

## Cost (issue 33)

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

## Scale-out (issue 34)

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

## Applications (issue 35)

All eight parts are built, and [an independent application](independent-application.md) used them.

- Not measured at 20,000/s: an export, a publish in every event, the repaired [cost of a named token](named-tokens.md), and 10,000 streams over HTTP.
- Boot 3.5 needs `netty.version`. The distribution's README names scripts that it lacks.

## Operation (issue 36)

All four parts are built. A [rolling upgrade](rolling-upgrades.md), its rollback and its finalization refused nothing at 20,000/s on 3 nodes, in one run of 36cc4423. It was not run on 40.
The runbook's installation was tested at 300 requests/s. The container file was not built, and the dashboard not opened in Grafana.

Next: `upgrade wait` should wait until the leaders have returned.

## The final check and the manual (issue 37)

- [The independent check](final-check.md) found one wrong answer, fixed in 5100436a. Its 30-minute run passed both checkers, but refused 7% on shared cores. It saw no spreading or counter split.
- [135 of 164 regression scripts](regression-scripts.md) ran, on a busy machine. None showed a regression.
- 100,000 seeds of nine workloads, each from 8000001, ran on 5100436a, and four failed. `graph` 8006332 divided by zero when shards were added while no node was active, which is fixed.
  `quotas` 8005318, 8007029 and 8009744 exhaust the checker's 2 million search states. With a higher limit, it finds a valid order for each within 4.1 million. The limit is unchanged, so they still fail.
- The main job passed under a pause, a kill and a partition. The 200-node run has no figure of the final code here.
- At a load average of over 100 on 32 cores, two tests failed. `StorageLimitIT` had `unknown` outcomes, as it did in one of four runs of f4ff6fdf. The fault of `HotLeaderFaultIT` came too late, since its commands took 17 s. Neither test was changed.
- The docs are 194 KB, from 319; the goal was about 122. Five known issues have no test that is expected to fail.
- The chaos tool and the check share `tenure-faults`. The benchmarks keep their own launcher and faults, which work from outside on any release.
- `ContextUnits`, `Transaction`, `Attempt`, `Event`, `ShardClient` and `ClusterRouter` are still long.
