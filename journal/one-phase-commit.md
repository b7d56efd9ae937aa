# A busy participant commits in one phase

## Problem
At saturation the hot department's loop was 91 to 94% busy: 31% of it in prepares and 21% in commits. [No single step](commit-path-ceilings.md) of those was over a ninth.
But each *phase* of an event finds its rows and objects cold again, and has its own messages and records. So the aim was to remove a phase, not a step.

## Options
| option | verdict |
| --- | --- |
| Prepare one participant last, once the staged plan and all other grants are durable. Its grant then commits the event, so it applies at once | Chosen. It costs a second replication round |
| The same without waiting for the staged plan | Unsafe: a new coordinator would not know the plan, and would have to ask every shard before it serves |
| [Hand the event down](carried-grants.md) with a carried grant | It has the same two rounds, but makes the hot leader the coordinator |
| Keep one round, and only omit the last participant's read locks | Sound, since its validation is the lock point. The ceilings of its parts sum to about 3.5%. Not built |
| Two rounds without a staged plan | It spares the coordinator, and not the participant |

The participant decides, by its loop's CPU time over the last four ticks. A wait for a core does not count: an extra round costs such a loop most.
The threshold was 75%, at which 10 to 31% of the events used it at saturation, and 65%, with up to 46%. It is now 60%. The hot loop of the main job on 40 nodes ran at 49%.

## Rules
`OnePhaseCommitTest` has a case for each, and each was removed once to see that case fail. A prepare that fails any rule at the participant is an ordinary one.

| trap | rule |
| --- | --- |
| The participant applies, and the plan is lost or another grant is denied | The prepare waits for the plan's commit, and for every other grant, unfenced |
| A duplicate arrives after the receipt is deleted. An addition's guard still holds | The prepare names one term, which applies a coordinator's attempts only in ascending order |
| A new coordinator has aborted the plan | Its denied pin has fenced the term |
| The coordinator gives up at a deadline, or steps down, and releases the other grants | A plan in doubt releases nothing, and becomes a recovered plan |
| That recovery would fence its own, live term | Its pin only raises the watermark |
| A deposed participant answers "stale" for its successor, which has applied | A leader ignores a prepare or pin that names a later term |

A receipt is a grant with an empty demand, so recovery, backups and inquiries needed no change, and neither did the stored format.

## Gain
With [the rig](what-an-event-still-costs.md#the-rig), where every participant counts as busy, and 89% of `opening` commits in one phase:

| step | CPU | log bytes |
| --- | --- | --- |
| One phase (c0db4691) | -6.2% against its parent, and -7.8% against itself with the feature unused | 974 to 769 |
| Encoding the last prepare with its plan, and not cold a round later (d9c7c04f) | -1.9% | |
| Both, against `--disable one-phase-commit` | -6.3% and -6.9% | |

**The estimate was 12%.** The participant's share fell from 14.5 to 10% of the profile, but the coordinator gained a phase of its own, and receipts cost 2.2%.

Real nodes: 3 of 10 loops on 32 virtual cores, loopback, one disk, closed loop, **one unchecked run each**, steal 0.2 to 0.5 cores:

| even traffic, threshold 65% | requests/s | µs a request |
| --- | --- | --- |
| disabled | 124,600 | 176 |
| enabled, 46% in one phase | 134,500 | 166 |

On `opening` the busiest loop fell from 91 to 94% to 83 to 88%. The parent's runs had more steal, so their rates cannot be compared. A checked run of a million requests passed.

## What it costs
- A round of latency, while the participant is busy. It was not measured by itself.
- If that participant loses its majority, the events in flight to it are `unknown` and not refused, and keep their other units.
- **Overload was detected after 3 s and not 1 s.** A saturated participant answers a coordinator's whole window at once, and `Backlog` summed the gaps as stalls of its consumer.
  At threefold load in the simulator, the slowest request took 2.3 to 2.6 s in three of four seeds, against 1.2 to 1.4 s with two phases at the same capacity. A gap in which the loop ticks no longer counts, which gives 1.2 to 1.3 s.
  Two wrong guesses came first: a late switch to one phase, and the flag for interrupted service. Taking the longest gap in place of the sum also worked, but refused the backlog of a throttled node.

## Checks
Half of the simulator's seeds use it at any load, but their workloads are so contended that a seed has only about three such commits.
So 2,400 seeds also ran on a build that stages despite earlier waits, offers it to silent shards, and abandons every second plan that is in doubt at a tick. Nine failed, all by those injected refusals in a healthy cluster.
Five real nodes with the threshold at 0 kept 99,379 commits through ten faults, among them two power losses and a lost majority.
