# Hostile traffic: collapses in the protocol

## Method
The benchmarks' applications were driven open loop on `SimulatedCluster` (0.2 to 0.4 ms one-way latency,
1.5 ms mean syncs), by a temporary driver that is not in the repository. Code takes no simulated time, so
whatever collapses is the protocol's fault, and a case that passes may still run out of CPU. **Every figure
here is simulated**, from single runs of 1 s of warm-up and 2 s measured.

## What collapsed, and why
1. **Audits drained their 600 contexts one after another.** An audit took 143 ms, and p99 was 94 ms, under
   `ownership`. Exclusive admission would fix that, but it goes to the head of every queue, so overlapping
   audits would starve writers. A large event now takes only its other half: it queues for everything at
   once, and those that it blocks give up their access. On 10 nodes an audit then took 19 ms.
2. **An exact read starved until the load ended** (1.5 s, under `scatter`). The wrong guess was a deadlock
   through the new ranks. A dump of the queue showed swaps holding the audit's ticket. A swap within a
   department adds 0 to the quota, so it counted as a reader and joined the audit, although its escrow claim
   excludes exact reads. Only requests for shared access alone now join.
3. **Readers alternated with the writers of an assigned field** (`dependent-footprint`: 5,700 reads and 300
   writes a second; latency passed 1.2 s). Only writers behind a *holding* writer counted as contention. Now
   two queued writers do, and the readers are handed down with them. Marking a unit at any reader-writer
   conflict was rejected: one write to a root would send the whole cluster's events to one shard.
   Readers now also hold their own units after one loss, and own units overtake waiters.
4. **That case still had p99 79 to 193 ms on 40 nodes**, although 25 ms on 10. Two guesses were wrong:
   telling readers of the contention sooner (265 ms; removed), and a larger window (317 ms). The cause
   appears to be a convoy: the queue outlasted the 8 ms grace, so writers lost six times and then held the unit
   for a round trip. A 64 ms grace after the first loss gave 30 ms, but doubled the time to drain a burst of
   events with several hot units (2.1 to 4.5 s). Granting it only if no other unit was contended kept both.
5. **Goodput fell to zero on two hot units that cannot be colocated.** Offered 2,000/s, commits per second
   were 416, 2, 96, 0, 0, 0. Each event won one queue, waited in the other, and gave up the first. An event
   that has met both queues now takes its units in order, with a longer stuck timeout.
6. **Handed-down requests ran twice** after 2 s, just when their shard was overloaded. They are now resent,
   and the receiver recognizes the copy.
7. **A hand-down could bounce until its deadline** after a move, because only the sender refreshed its cache.
8. **Events that waited for a failed shard, or for one unit, counted against their shard's window** and its
   limit on running events, and could be refused at the deadline without naming the cause. Each contended
   context now has its own queue, and stalled events leave the window. `OverloadTest` covers these.

## Results
40 nodes at 20,000 requests/s, with nothing refused. Each cell is p99 / slowest request, in ms.

| case | ownership | scatter |
| --- | --- | --- |
| audits | 14 / 23 | 18 / 31 |
| quota-turnover | 12 / 32 | 17 / 36 |
| binding-limits | 16 / 37 | 19 / 64 |
| hot-section-reads | 16 / 40 | 17 / 29 |
| reads-and-ownership | 14 / 26 | 17 / 30 |
| bursts | 15 / 29 | 17 / 32 |
| cross-department | 13 / 29 | 16 / 31 |
| mostly-reads | 8 / 19 | 10 / 25 |
| moving-hot-spot | 13 / 26 | 18 / 31 |
| paused-coordinator, counting requests that need the paused node | 22 / 400 | 233 / 434 |
| tpcc, at scale 0.3 | 10 / 27 | 21 / 56 |
| assigned-field | | 27 / 65 |
| convoy | | 18 / 40 |
| two-hot-units | | 28 / 46 |
| dependent-footprint | | 30 / 62 |
| bank | | 14 / 27 |

The last five ran at scale 0.25 and passed their checkers. Their contexts are placed by hash under either
policy. The other histories were not checked. Only assigned-field, two-hot-units and dependent-footprint were
run again after fix 4.

## What remains
- `two-hot-units` takes up to 840 ms in its first second, while 60 pairs are being colocated.
- Overloaded units that cannot be colocated commit 90 to 200 events a second, of a possible 416, because
  both shards coordinate some of their events.
- Colocation always moves to the lower shard id, so a web of hot pairs could gather on one shard.
- A context's window grows to 512 only because 6,000 events/s need more than 128 once they take over 21 ms.
  No simulated case needed it.
- Unexplained, and seen on real processes on a busy machine before fix 4: at 500 events/s over several hot
  units, latency took 14 s to recover from an outage, and a deployment was refused four times in 67 s. A
  simulated burst of 2,500 similar events drains in 2.1 s.

# The onset of contention, and backlogs after an outage

Figures are from single simulated runs with a CPU cost for each message (see `overload-control.md`).

## A backlog over many units never drained
The slow recovery above was reproduced with 400 events/s on 5 nodes, each taking 3 of 40 counters. Latency was 7 ms until
a 4 s outage. After it the cluster committed about 190/s, at the 8 s deadline, for as long as the load lasted. Events held
one counter while they queued for the next, so throughput fell as the queues grew. No overload was detected, because the
events waited inside their windows. No colocation began, because none of the 780 pairs was frequent.

| option | result |
| --- | --- |
| Shed the backlog | Not built. It refuses after every failover, and the load that remains keeps the queues full |
| Colocate when events that are 200 ms old still wait, whatever the pair (chosen) | Normal latency 3 s after the outage, with 272 moves |
| The same with 8 concurrent moves a shard, and none for a context that has already left (chosen) | Normal latency 1 to 2 s after a 3 s outage |

A move that was refused, as during an outage, also stopped colocation for 10 s. Now only one that is rejected or exceeds a limit does.

A deployment that started 1 s after the outage was refused after 9 s, and now takes 118 ms. The wrong guess was that the
switch needed an exclusive rank. With the backlog left in place it was refused with that rank too: events hold the version
unit while they queue, and later ones overtake a waiter that is stuck behind them. Forbidding that could stop a whole shard
for seconds, so the switch is unchanged.

## `two-hot-units` took seconds to settle
Each shard moved one context at a time. On 6 nodes at 10,000/s with slow disks, concurrent moves cut the first
half-second's p99 from 2,460 to 418 ms, although the second run also had fewer members.

## Tried without a gain
- Context windows that shrink to 32 or 8 events while they stall: no change at 32, and refusals at 8.
- A stuck timeout of 100 ms while the awaited shards keep answering: stuck yields in an overloaded `dependent-footprint` fell
  from 281 to 33, but p99 only from 355 to 327 ms.

A shard's own window now grows to 512 like a context's. `convoy` sends 6,000 events/s straight to one shard, which 128 allow
only below 21 ms each. The simulated case had 12 ms, and did not change.

## Cold JVMs turned the onset into a collapse
On real processes, `assigned-field` and `two-hot-units` committed under 500 events/s for seconds after a step. There were about
three resent hand-downs and two duplicate requests for each request, and 26,000 losses of own units in 60,000 events. When a round
trip outlasts the 64 ms grace, writers lose six times and then hold the unit, and a holder seems stuck after 25 ms. Each shard also
ran up to 17 windows of 128 events, which no queue could shed.

Now the grace doubles with each loss, the stuck timeout follows the mean round trip, a context's window starts at 32 and shrinks to 16,
and resends on a timeout have a budget. So the smaller window and the longer stuck timeout were adopted after all.

Six real nodes, a step to 15,000/s from cold, 4 or 5 s, single runs. **Other work shared the cores, and its variation may exceed every
difference here.** Cells are requests answered per second.

| build | load average | `assigned-field` | `two-hot-units` | `dependent-footprint` |
| --- | --- | --- | --- | --- |
| before, 2.5 times the members | 77 | 5,202 | 2,221 | |
| the budget, and windows from 16 | 60 | 13,361 | 13,430 | 11,704 |
| also the doubling grace, and a fixed stuck timeout of 100 ms | 70 | 13,919 | 14,877 | 14,900 |
| as adopted | 155 | 2,260 | 1,948 | 4,532 |
| the same again | 135 | 2,727 | 4,004 | 10,485 |
| also handing down deferred events | 45 | 13,195 | 13,663 | 14,823 |

The counters showed one more cause. Every bad `assigned-field` run had 3,700 to 21,000 deferred prepares, and the good ones under 70.
An event that waited for a prepare window kept the plan that it had made before its unit was marked, so thousands still took the unit
remotely, one round trip each. It now checks the marks again when it resumes.

Simulated, with disks 40 times slower and 4,000/s, the first second's p99 went from 359 to 340 ms, from 2,137 to 1,303 ms and from 313 to
465 ms. Later seconds were no worse, and stuck yields fell by 60 to 87%.

Readers of `dependent-footprint` that hold their own units from the first plan lost them 377 times instead of 5,121, at the same p99.
That was dropped.

**Still open:** hand-downs have no flow control. With 60 µs for every simulated message, refusals included, `assigned-field` at twice the
capacity of all six nodes still ends in elections and almost no goodput. The budget only halved its duplicate copies.
