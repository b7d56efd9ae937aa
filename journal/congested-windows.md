# Congested windows, and the deadline on starved nodes

**Superseded** in its rules for congestion by [one bound on running events](one-bound-on-running-events.md).

## Problem
Two results were open. The [independent check](independent-check.md) had found `unknown` answers without a fault, and two
HTTP answers after 10 s, on new JVMs that shared 8 cores. And under overload the goodput was 13,000 to 17,000/s, where
the target was 36,000. They looked unrelated. Both came from running too many events at once.

Unless a line says otherwise, figures are single runs on 32 virtual cores, and those of the scratch drivers were not checked.

## 1. Starved nodes
The check's first 25 s were repeated with two five-node clusters on **6** cores, where the failure appeared in every run. The loops
got 15 to 20% of a core, because the compilers took more than they did. A quarter of that went to timers. A prepare took 300 to 800 ms.
Refusals became final up to 1.5 s after their deadline, and the margin was 1 s.

| change, cumulative | clusters | with an `unknown` without a fault | such answers | later than 10 s |
| --- | --- | --- | --- | --- |
| none | 2 | 2 | 366 | 14 |
| queues refuse at the request's deadline | 6 | 6 | 3,423 | 63 |
| the window shrinks to 16 when timers are late | 6 | 1 | 60 | 3 |
| a queue takes at most half the remaining time; old stalled events are refused under overload; HTTP timeouts 1 s shorter | 4 | 3 | 5 | 0 |
| instead of that last part, timeouts of 6 and 8 s for all; late is 40 ms | 6 | 2 | 500 | 0 |
| no event starts while the timer is overdue | 6 | 1 | 4 | 0 |
| part 2, before its review | 6 | 0 | 0 | 0 |

Four of the six clusters in the second row ran with debugging output or a profiler.

- **The first guess was a real bug and not the cause.** A queue ignored deadlines, so a resent request with 1 ms left could wait for 6 s. Fixing that alone changed nothing.
- **Shorter timeouts for HTTP alone made new unknowns.** An HTTP copy with an idempotency key joins a Java client's copy, which has the longer
  deadline, and gave up before that was refused. All clients must have the same timeouts.
- **The later failures came with elections.** A leader started 128 cold events in one iteration and missed its heartbeats, before any timer could be late twice.
- A node's first HTTP request takes 0.25 to 0.28 s on idle cores, and later ones 10 to 15 ms. At a sixth of a core that exceeds a margin of 1 s. Training the
  AOT cache with HTTP traffic was not tried, since the build would need an HTTP client.
- Not built: a margin that follows the measured round trip. It would keep 8 s for long events on a healthy cluster, but every attempt would need a moving deadline.

**Cost.** An event now has 6 s instead of 8. A cold cluster refuses sooner and for a shorter time. On 8 cores at 700 requests/s, the old code refused 1,828 and 634 requests
over 14 and 12 s, and the new code 2,485 and 1,636 over 6 and 7 s.

## 2. A collapse that only the simulator showed
A test for part 1 charged each message 1 ms, and committed 2 events in 6 s. The old code did the same with a realistic cost. In the table, five simulated nodes
run events that assign 3 of 500 counters. Each cell gives commits in the tenth second.

| change, cumulative | 100 µs a message, 5,000/s offered | 300 µs, 1,000/s | 1 ms, 200/s |
| --- | --- | --- | --- |
| none | 1 | 0 | 3 |
| part 1, up to its last row but one | 1 | 0 | 6 |
| **handed-down events keep their slots under congestion** | 1,676 | 368 | 0 |
| waiting events keep theirs for 2 s | 1,767 | 426 | 6 |
| a smallest window of 8 | 1,954 | 657 | 9 |
| inquiries back off; fewer resends for them | 1,916 | 693 | 16 |
| the stuck timeout may reach 1 s instead of 100 ms | 1,916 | 720 | 140 |
| inquiries follow the round trip | 1,987 | 750 | 54 |
| a smallest window of 4; fewer client resends | 2,003 | 745 | 159 |

One wait marks a unit as contended, so 22,000 of 25,000 events were handed down, and each freed its slot for another. Nothing limited how many ran. Inquiries
(85,000) and resends (30,000) follow the clock and the number of waiting events, so they took the CPU that commits needed.

The backoff by age, the fewer resends of either kind and a gradual end of congestion gained nothing by themselves, and were dropped.

**Control hid the contention from colocation.** With 40 counters and free messages, the old code gathered them on one shard in 1 to 4 s and then served all of 3,000/s.
Small windows kept events young and waits rare, so nothing moved, and the goodput stayed near 550/s for seconds or for good. A hand-down now says whether its sender is congested.
With three such waits in a second, the 40 counters gather within 1 s. Two waits were slightly faster, but by a Poisson estimate would also gather 500 lukewarm counters.

**What remains.** At 1 ms a message, the final code falls to between 20 and 80 commits/s of about 170, since a window that only a late timer shrinks stays at 16. With six times
the capacity offered at that cost, the requests and their copies alone fill the CPU, nothing commits, and answers are unknown.

Hand-downs for a single hot context never collapsed: `assigned-field` at 120,000/s answered 86,000/s on 40 real nodes, before this part.

### A failed shard looked like congestion
A review, by a model that had not written the change, found a regression. Twelve events that waited for the grants of a silent coordinator congested a healthy shard, which then refused
4,114 of 5,000 unrelated events. Hand-downs to a silent shard did the same. Such waits never end, so they dominate any count of who waits *now*. `CongestionIsolationTest` has both cases.

| waits count as contention only if | isolation | 300 µs a message, 3,000/s: commits in the fourth second | starved real clusters with an `unknown`, of 6 |
| --- | --- | --- | --- |
| always | broken | 587 | 0 |
| a fifth of the events that *finish* have waited | holds | 2, since in a collapse nothing finishes | 1 |
| a third of all events *begin* to wait | holds | 638 | 3 |
| **that, or the loop was saturated in the last second** | holds | not repeated | 1, with one such answer and four elections |

A failed holder of 12 or more contexts that a third of a shard's events need still throttles that shard. The old code did so from a sixth.

## 3. Overload on 40 real nodes
**The old figure measured another workload.** The fault adds three-shard exclusive writes to 16,000 cells. Alone, those keep p99 within 50 ms up to somewhere between 20,000 and 30,000/s, and reach 40,000/s at 110 ms.
`opening` itself at 135,000/s, which nobody had run, was answered at 70,000 to 117,000/s without retries. `benchmark overload` now measures that, with retries.

**Windows.** Under the cells' overload, the old rule halved and regrew within a few ticks, so 10,000 to 40,000 events competed for 16,000 cells. The first refusal came after 3 s, because the
standstill looked like a failover. Steering toward 30% of waiting events gave 27,000/s against 30,000/s, with the first refusal after 1 s and no request over 1 s. Targets of 20 to 40%
and smallest windows of 8 and 16 did not differ beyond the noise. The batching delay no longer counts refused requests; the noise hid what that gains.

A trace of one window showed 350 events running before it reacted, since stalled events left it and so lowered the waiting share. They took 1.3 s to drain. The onset is now at 10%,
and a congested queue counts as served. In the chaos run the slowest request then took 1.4 s instead of 3.2.

**The load generators failed twice.**

| run | result | cause |
| --- | --- | --- |
| `opening` with three retries, one client | p50 rose to 23 s | The generator spent over half its time in collections, and its submission queue had no bound |
| the cells, with retries without limit | **a refusal after 10.08 s, a violation** | In a scratch driver with the same options, all threads stood still for a second at a time while ZGC grew to 2.7 GB without a collection |

With a pre-touched heap, neither happened. The unbounded queue was a defect of the client all the same. The review objected that a larger heap only removes the
condition under which the test failed. So the final code ran the original command three times, a number fixed in advance, and met the deadline each time.
The stall was never measured in the failing run itself. The fault times the deadline from the actual send, so it does not check how far backpressure delays its sender.

| option for a full submission queue | verdict |
| --- | --- |
| refuse on the caller's thread | A caller that retries in the same stage recurses without limit, and a request with a key needs the loop to get its id |
| refuse on the loop without sending | With three retries that costs more than sending |
| block the caller until there is room | Deadlocks if a callback needs a lock that the caller holds |
| **pause the caller for 0.5 ms** | Chosen. It is no hard bound, but one thread then adds 2,000 requests/s at most |

**The cells' goodput is set by the retrying clients.** They share the cores. In one run it was 34,000/s in the second after their pending retries were dropped, and fell to 17,000/s as their
sends rose to 700,000/s and they took 11 cores. Loops then wait for a core 35 to 50% of the time, which lengthens every hold. The window's parameters made no difference to that.
The shorter submission queue made these clients faster, and so this figure worse: 27,000/s at 400,000 sends/s before it.
One chaos run had 3,182/s while the host was disturbed: its p50 before the fault was 30 ms instead of 7.

**A check that failed for the recording.** The first `scatter` run of `benchmark overload` failed the external checker: 17 requests took over 10 s, up to 13.7 s. The history timed a request's four attempts as one,
so it cannot show whether each met the deadline. It now has the last attempt, and an attempt that is late is not repeated. A second model found that as strict. In the next run, no request took over 8 s even with its retries.

**Two fault tables ran on 20 cores by mistake,** through an inherited CPU affinity. Their unaffected p99 of 100 to 260 ms looked like a regression, until the old code gave 81 to 113 ms
under four of the faults, against 84 to 164 ms for the new, in one run each. On 32 cores both tables meet every bound. Whether the new code is slower during warm-up on too few cores is not settled.

## Cost to the main job
`opening` at 20,000/s ran alternately at fc43e4a and 3a0bbcf, with the check of the final state only. Nothing was refused. The sustained rate was not measured again.

| | p50, ms | p99 | worst second's p99 |
| --- | --- | --- | --- |
| before | 6.6, 6.2, 8.2 | 19.2, 19.4, 19.7 | 51, 35, 37 |
| after | 6.2, 6.7, 7.2 | 18.7, 20.8, 22.4 | 30, 36, 61 |

The ranges overlap. Both versions were slower than in [the benchmarks](../docs/benchmarks.md), which have 22 to 29 ms for the worst second.

## Tests and runs that changed after a failure
- The first simulated test charged 1 ms a message at 1,000/s, about six times the capacity, and failed. That case still collapses. The committed test charges 100 and 300 µs at three times the capacity.
- `benchmark overload` first ran with one client and the generator's default heap, and its p50 reached 23 s. With a pre-touched heap, that one client's thread was saturated and recovery took 3 s.
  The recorded runs have three clients. One client was not measured again after the backpressure.

## A heap that seemed to grow
In a 30-minute run of 40 `compact` nodes at 2,000/s, the mean used heap rose linearly from 33 to 69 MiB. That figure includes garbage, and the nodes were gone before a collection could be forced.
Four nodes then ran at the same total rate, without faults and unchecked. Their heap after a full collection went from 17.1 to 17.7 MiB in about three minutes, where a leak per request would have added tens of MiB.
That suggests garbage, but does not cover a leak per fault or per peer.
