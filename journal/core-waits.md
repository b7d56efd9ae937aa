# A node that waits for its cores

[Leaders stay put](leaders-stay-put.md) limits how often this rule avoids a node.

## Problem
On 40 virtual machines, one lost 2.7 of its 4 cores to the hypervisor, took over 100 ms for 42% of its requests, and kept its shards. No node was marked in 11 such clusters.
[The stall meter](degraded-nodes.md) could not see it, for two reasons:

- It ignored stalls under 10 ms. A scheduler takes a core away for one time slice of 1 to 3 ms, hundreds of times a second.
- It subtracted the CPU time of the whole interval of 25 to 75 ms from a timer's lateness. A loop at 30% hid 15 ms.

## What to measure
Three real nodes of one loop, each pinned to one core, served `opening` at 2,500 requests/s. Two busy loops then shared one node's core. The machine had other work, with a load average
of 30 to 60, and syncs took 0.9 to 1.8 ms. Each row is a single run.

| signal | healthy node | starved node | verdict |
| --- | --- | --- | --- |
| Stalls over 10 ms, as before | 0 | 0 | Blind |
| A timer's lateness, less the CPU time and the planned sleeps since it was due; mean of 40 ticks | 0 to 0.35 ms | 0.4 to 1.5 ms | Too few samples: the ranges nearly touch |
| The kernel's run delay as a share of the time | 0.13 to 0.16 | 0.32 to 0.39 | The node's own threads cause the 0.15. It omits steal, and exists only on Linux |
| That delay for each time slice | 50 to 110 µs | 460 to 860 µs | The clearest, with the same two faults |
| **The overrun of the pacer's sleeps, or the timer's stall if that is larger; median of 40 ticks** | 50 to 80 µs, and up to 390 when the host was noisy | 280 to 500 µs | Chosen |

The pacer sleeps hundreds of times a second, and measures each overrun already. A saturated loop never sleeps, but then its timers stall. Neither depends on the cause.
Reading steal from `/proc/stat` and throttling from `cpu.stat` was not built: it needs one reader for each cause.

## The rule
A node under load is degraded if, for 1.2 s, its worst loop waits three times as long as the median of the nodes under load, which counts as at least 80 µs.
It stays so down to twice the median.

- **Nodes that share a machine agree.** Nine nodes on 11 busy cores had waits between 50 and 1,200 µs over a minute, and stayed within a factor of about two of each other. None was avoided.
- **The first ratio was four, above 100 µs.** The starved node then stayed unmarked at 430 µs, beside a median of 150, with a p99 of 31 ms instead of 13.
- An idle node is never marked for short waits, so `status --check` does not depend on what else a developer's machine runs.
- Every loop under load has this symptom, so it is reported half as often as the others.

## Result
| p99 in ms | usual | starved, before | starved, from 5 s on |
| --- | --- | --- | --- |
| real, as above | 10 to 15 | 21 to 46, in a noisier run whose usual p99 was 11 to 29 | 9 to 15; marked after 3.8 s |
| simulated, 3 nodes, slices of 3 ms | 6 | 17 | 9 |
| simulated, 12 nodes, slices of 3 ms | 3 | 15 | 9 |
| simulated, 12 nodes, slices of 1 ms | 3 | 9 | 7 |

The simulated p99 stays above 1.5 times its usual value. The starved node is still a follower, and no longer hides the other follower's slow syncs: the p99 is as high after its crash.
With the final rule, one more real run was marked after 3 s, and had 11 to 15 ms from 5 s on, against 8 to 12, in all but one second.
Real steal was not tested, since it cannot be caused from inside a machine.

## A wrong guess
That the symptom would last as long as its cause. Without leaders the starved loop needs little CPU, the scheduler wakes it at once, and its wait fell to 70 to 140 µs.
The verdict lapsed, and its shards returned after 17 s. So [a return needs a test of its own](leaders-by-load.md).

Two more came from the rule's first version, which counted a node without a report as not waiting, and kept a node avoided without load:

- **An idle loop says nothing about its machine.** At a load average of 70, a process test's one working node waited 1,210 µs and its five idle ones under 80. It was avoided, and stayed so for three minutes.
  Now every loop whose replicas have 200 messages/s reports, only those are compared, and a verdict lapses with the load.
- **A median is a step.** When all simulated nodes were throttled and overloaded at once, the one with the shortest iterations filled its window first, and was avoided in 10 of 16 runs. The handovers left outcomes unknown.
  The comparison now includes the median node's mean of long stalls, and none is avoided in 20.
