# Open work

[Performance](../docs/performance.md) and [separate machines](../docs/separate-machines.md) have the current figures with their method. Those here are single unchecked runs on 32 virtual cores and loopback, unless it says otherwise.
Stored format 7 and wire version 7 have landed, with a fixture: the next change of a format is 8. No lost data or wrong answer is known. The README lists the open bugs.

Two tables show where the time goes, [on one machine](where-the-time-goes-on-one-machine.md) and [on forty](where-the-time-goes.md). Redo them after each big change.

## Contention (issue 32)

All five steps are on by default, and a handed-down event now [runs once](provisional-plans.md). Not built: batches at the anchor.

| load, 40 nodes at 20,000/s | state | target |
| --- | --- | --- |
| `student_scripts` | none refused, p99 21 ms at cb838b2b | met |
| `last_seats` | none refused, p99 35 ms; 494 ms in the first second, before the last change of the warm-up | 30 ms |
| `general_education` | p99 31 ms at b30be010 | 30 ms |
| `administration` | none refused, p99 31 ms; under `scatter` 99 ms at 30c12305 | 30 ms; 50 ms |
| `batch_jobs`; `cohort_bursts` | p99 308 ms; 3,428 refused in the first burst. [Not fixed](contended-code-shapes.md), and not rerun | 100 ms |
| Marketplace at 10,000/s | `steady` refuses about a sixth, with the warm-up; one loop is full. `flash_sale` was not rerun | none refused, 50 ms |
| A report over 400,000 students beside `opening` | **[Always refused](huge-reads.md)** at its 6 s deadline. No writer is refused | 30 ms |
| Pause and kill of the hot owner | slowest request 1.1 s in `last_seats`, and 3.1 s in `administration`; not rerun | 1 s |
| [Fourfold overload](sudden-overload.md) | simulated: 88 to 92% goodput. Not shown on real processes | 80% |

- `unknown` occurs without a fault: with a thousand clients on slow nodes, with keyed overload, and at 100 messages/s. `StarvedNodesTest` has little margin.
- With all defaults, the threefold overload of `CpuOverloadTest` splits a counter, and one request then takes 1,291 ms. That case runs without shares.
- About one automatic move in a thousand failed without a fault. It was not reproduced; the reason is now logged.

Next: a longer deadline for a read that holds no access; the anchor's queue as one batch; a gate whose holder's node is paused; the ablations on real processes; fewer [constants](sudden-overload.md).

## Cost (issue 33)

| measure | state | target |
| --- | --- | --- |
| Sustained on 3 nodes, checked, 10 s | 120,000/s with a p99 of 30 ms; Tarantool has 76 ms | twice Tarantool |
| Saturation of `opening`, 3 nodes, checked | 131,000/s at 176 µs, against 120,000 at 206 for 3d38228b on the same host. Other hosts gave up to 152,000 | 200,000/s sustained, 110 µs |
| 80% on one department, with [shares](counter-shares.md) | 94% of even traffic, in a draft | 80%: met, once it has spread |
| 80% reads | 264,000/s at 3d38228b; about 283,000 in a draft, on another host | 400,000/s |
| 20,000/s on 40 nodes | worst second 13 to 15 ms, 767 µs after the warm-up; on 16 cores p99 16 to 18 ms | 10 ms, 550 µs; 15 ms |
| [A step from idle](first-seconds.md) to 100,000/s | none refused; p99 108, 31 and 22 ms by second | |

[Shared connections](packets.md), [one-phase commits](one-phase-commit.md) and the compiler's limits saved 11 to 15% of the CPU, and raised the rate by only 1 to 9%. No figure has three runs of 30 s. [What an event still costs](what-an-event-still-costs.md) has the ceilings and what stands in the way.

- **The worst gap: spreading under overload refuses requests for 2 to 5 s,** 148,000 in a step to 100,000/s with 80% on one department. A step of plain `opening` to 130,000/s spread needlessly, and refused 43,892 before a37e0987.
  Two unmeasured guesses: requests that are queued at the old home then run remotely on the saturated loop, and the first split runs uncompiled code.
- At saturation 7 to 9 cores are idle. Neither the disk, the window nor pinning explains that.
- Nodes with several loops have a p50 of 2.7 ms at 2,000/s, against 1.9 before the shared connections.
- The client's directory is [not built](affinity.md): it would save at most 9%.

## Scale-out (issue 34)

All six parts are built, and nearly every target of speed is missed.

| target, on 4-core machines with steal | state |
| --- | --- |
| Worst second of the main job within 30 ms | 84, 289 and 179 ms |
| 300,000/s on 40 machines, with a p99 of 100 ms | only 40,000/s had that p99; 233,000/s are answered |
| 4 million students at 200,000/s | 8.5% refused in the 37 s that the hot department takes to spread, and [its contexts return during the peak](where-the-time-goes.md). [Nothing grows faster than the data](ten-times-the-data.md) |
| A zone's loss | 7.5% refused while it lasts, and 2.9% for 19 s after its return |
| [Growth from 3 to 40](adding-shards.md) | nothing refused meanwhile; 92% of the most answered |
| [200 nodes on one machine](hundreds-of-nodes.md) | 20,000/s with a p99 of about 100 ms, after refusals in the first 6 s. 400 were not run |

- A lost founder of an added shard needs `recover`. The first fix [lost a write](bugs/founder-votes-with-an-empty-log.md). Next: the addition names its founders' process incarnations.
- About 1 simulator seed in 2,000 ends with a replica that is still unverified: five replicas, one lost for good, and another empty. `timers` 3200148 showed it at e8932b37.
- A second burst on the large cluster had requests of 8 s, unexplained. Leaders are uneven, and there are 2 to 4 elections a second.
- The restore command on a grown cluster's backup has no test on real processes.

Next: spread earlier and faster, since the hot shard saturates at 45,000/s there; then a run on dedicated hosts.

## Applications (issue 35)

All eight parts are built, with [the site and changed catalogs](example-site-and-changed-catalogs.md). What remains of its conditions:

- An independent application, built from the distribution and the docs alone.
- An export at 20,000/s is not measured, nor the repaired [cost of a named token](named-tokens.md), nor 10,000 streams over HTTP. [10,000 watches](live-values.md) stay within twice the p99 after their first two seconds.
- **One key from many shards collapses** at 5,000/s, [simulated](publishing.md). Exporting a small class copies the whole cluster.
- Boot 3.5 needs `netty.version`, OpenAPI omits topics and watches, `recover` has not been tried with messages, and the distribution lacks the site.

## Operation (issue 36)

Parts 1 to 3 are built. The container file was not built, and the dashboard not opened in Grafana.
Rolling upgrades are not started. Every build calls itself `0.1.0-SNAPSHOT`, so `--version` cannot tell two apart.

## The final check and the manual (issue 37)

- The docs have grown with each feature; half their size is not reached. `faults.md` has figures of commits before 174a0edb.
- The module for values and schemas, and the single fault injector, are not started. Most known issues lack a test that is expected to fail.
- The older regression script for histories needs its `Outcome.Refused` pattern ported, and its checker rejects the documented `decoding_error` and a refused key that later commits. No script was rerun on format 7.
- An independent test of 15.2 million requests and 132 faults, 2.6 million of them on e8de90f3, found no loss. It had no partitions, TLS, power loss, five replicas or `recover`, and ten of its 17 runs had lowered triggers.
- No review has covered provisional plans together with shares or added shards, except by random seeds.
- The only real-process scenario that catches a local read without a confirmed term is not in the repository; [a trial](format-6-trial.md) describes it.
- `ContextUnits`, `Transaction`, `Attempt`, `Event`, `ShardClient` and `ClusterRouter` are over 500 lines. CI takes about 20 minutes.
