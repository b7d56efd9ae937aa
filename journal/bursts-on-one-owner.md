# Bursts on one owner

[An earlier entry](contended-code-shapes.md#bursts) said that in `batch_jobs` and `cohort_bursts` the protocol does little more than it must, and that the owner needs a cheaper prepare. **That was wrong.**
The slow requests waited for mechanisms that the burst had triggered by mistake, often while the owner's loop was 60 to 85% busy.

## Method
The real code ran on 40 simulated nodes of one loop. A loop was charged 10 µs for a message between shards, 45 µs for a run and 12 µs for a socket write, with iterations of at least 1.5 ms and syncs of 0.8 ms.
Each request's states, waits and corrections were logged. The traces have a quarter of the students, at the full rate; `batch_jobs` has a job every 1.5 s.
It gave a p99 of 342 ms for `batch_jobs`, against 303 ms on real nodes. Runs differ by up to a third, since the import's timing is not fixed. Each figure is one run.

## 1. An outdated limit looked like contention
A job raises a section's capacity, and then fills it. Each node's first plans still have the old capacity, so their escrow has the old bound. They waited for the valid holders, or, having queued behind the change, kept their access and blocked them.
One such wait marks the counter, and all its events were then handed down. No hand-down corrects the sender's cache, so the owner could not reuse their runs.

A first plan that has escrow on a context, and has read an outdated value there, now neither waits nor keeps its access. Later plans do both, so nothing starves.

| `batch_jobs`, simulated | p99 | worst second | hand-downs |
| --- | --- | --- | --- |
| before | 342 | 442 | 13,035 |
| only the slots of part 2 | 159 | 252 | 9,983 |
| no hand-down at all, for comparison | 58 | 98 | 0 |
| **only this rule** | 50 | 79 | |
| both | 66 | 104 | 912 |

## 2. A decided hand-down kept its slot
A busy loop shrinks the window of handed-down events to 16, and each kept its slot for the replication round after its decision. So they got about 2,000 starts a second, and prepares got the rest of the loop.
Their carried grants were awaited while they queued, and were given up, so each then needed a prepare and kept its slot for longer. That state lasted after the burst. A decided event now leaves the window.

## 3. Every first event needed the root's shard
Each write reads a flag of the university. A shard asks for standing access after 32 reads, but counted them only once they were validated, behind all other shards' first events.
Plans that were deferred meanwhile still went to the root's shard, long after the copy had arrived.

| `cohort_bursts`, simulated | p99 | first second |
| --- | --- | --- |
| before | 1,137 | 633 |
| the slots of part 2 | 161 | 165 |
| and a deferred plan uses new copies | 88 | 93 |
| **and reads count when they are planned** | 59 | 64 |

The request for a copy validates the value, so counting a stale read costs at most one failed prepare in 32 events.
Simulated `last_seats` had a p99 of 31 ms before and 29 ms after.

## 4. A gathering took the hot quota along
At full size, two swaps between departments waited at a section that was filling. Their gathering moved everything that the plan wrote on both shards, and so the busiest department's quota, to the university's shard.
The move also marked the quota for 4 s. Each of the department's events was then handed there, and needed three shards. The next job, which has no contention at all, had a p99 of 407 ms.
Under `scatter` one simulated `administration` refused 17,272 requests after a single gathered context, with no loop over 71% busy in the first second of that.

A gathering now takes along only what the plan writes exclusively, and its mark applies only to such plans. A counter that is itself the obstacle still moves.
Simulated `last_seats` under `scatter` had a p99 of 215 ms before and 230 ms after, on 20 nodes.

## On real nodes
40 nodes on 24 cores of a machine that other work kept busy, loopback, syncs of 0.5 to 1.1 ms, no steal, 4 + 12 s at full size. These are single runs, and only the first row's history was not checked.
20aa48da also has the new flow control and a first form of early spreading.

| load | build | p99 | worst second | refused |
| --- | --- | --- | --- | --- |
| `batch_jobs` | bd5e4ed9 | 219 | 5,706 | 212 |
| | 20aa48da | 233 | 516 | 0 |
| | the same, with `--disable spreading,shares` | **79** | **116** | 0 |
| `cohort_bursts` | parts 1, 3 and 4, on a starved machine | 1,045 | refusals | 327 |
| | 20aa48da | 450 | 581 | 0 |
| `administration`, with the busiest loop's node paused for 5 s | 20aa48da | 482 | 830 | 0 |

At 20aa48da the simulator gave 52 ms for `batch_jobs`, 69 for `cohort_bursts` and 27 for `last_seats`.
Five other bursts in one trace had a p99 of 186 ms before and 102 ms with parts 1 to 4: swaps between two full sections, a race with exact reads, a limit that rises in steps, one caller, and joins with audits.
The single caller's second stayed at about 240 ms.

## What stands in the way
- **Moves within a burst.** At 20aa48da a job of 450 ms started 2,377 moves. Its slow requests waited 230 to 370 ms behind them, and the moves went on for 0.8 s after it. 89f562f9 delays spreading, and was not measured here.
- **`cohort_bursts` misses its target on this machine.** It sends 80,000 requests/s for 0.5 s, and reads then take over 100 ms too. It had 3,900 moves as well, whose effect was not isolated.
  177,000 of its 439,000 runs follow a student's simultaneous writes, about an eighth of the simulated CPU. Planning on a staged plan's effects would save them, and was not built.
- **Fifteen writes took 1.0 to 1.1 s after the pause.** The slow ones had waited about 400 ms, a gate's longest timeout, after the election. In the simulator such a gate has 3,000 waiters and only young holders.
  Those are probably writers of the backlog that had entered the table before it closed, and take turns at a full section. A shorter timeout would fail every audit of a slow cluster.
- **Exclusive admission is serial.** The first row's collapse ended with 393 escalated events at one dominator, which passed about one in 25 ms. No later run escalated any event, so this was left.

## Tests
`BurstOnsetTest`, and `GatheringTest` for part 4.
