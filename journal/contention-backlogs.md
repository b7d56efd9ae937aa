# The onset of contention, and backlogs after an outage

Figures are from single simulated runs with a CPU cost for each message (see [metastable-overload.md](metastable-overload.md)).

## A backlog over many units never drained
The slow recovery in [hostile-traffic.md](hostile-traffic.md) was reproduced with 400 events/s on 5 nodes, each taking 3 of 40 counters. Latency was 7 ms until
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
for seconds. The switch has since got the exclusive rank all the same (1f6d17c), so that it no longer yields its units under contention.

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
