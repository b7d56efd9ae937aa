# Yield on demand

Supersedes the graces of [contention-backlogs.md](contention-backlogs.md) and [hostile-traffic.md](hostile-traffic.md).

## Problem
An attempt that had waited for a grace gave up everything later in the ownership order, whether or not anybody needed it. An event in the queue of a hot unit thus lost its cold grants.
At its turn it had to prepare them again, and so lost the hot unit or held it for a round trip. The queue moved once a round trip. Dumps of a collapsed marketplace showed heads of queues with every remote part idle.
Three rounds of patches had added a short grace, a long one that doubled, a fallback after six losses, and a "doubly contended" case.

## Options
The figures of 1 to 3 are from a throwaway prototype.
1. **Give up everything at any wait.** No better than yielding by order.
2. **A grace of 1 ms for every wait.** With marks that were cleared early, it collapsed on real processes. The simulator had not shown that.
3. **Yield once any grant of the attempt is awaited.** In races for a limit, yields fell from thousands to under 150 a run.
4. **Yield once a grant that extends beyond the frontier is awaited.** Chosen. The holder of a hot unit is always awaited, so under 3 it would give up its cold grants at every later wait, and hold the hot unit longer.
   Every cycle has a member that meets the narrower condition (docs/protocol.md). Its gain over 3 is shown by a scripted test, and was not measured.

`Awaited` used to be a hint for logged grants. Progress now depends on it, so unlogged grants send it too, and each inquiry repeats it. The stuck yield stays as a second line.

Two more rules:
- A stale first plan keeps no access, since the outdated bounds of its escrow blocked valid plans. The cost: an exact counter that changes during every round trip needs three prepares instead of two.
  At first a plan that had queued lost its turn too. Over 24 seeds of `slowNodesRecoverFromSixfoldLoad`, 3 then recovered too late and the mean goodput was 107/s. Keeping the turn gave 0 and 119/s, and was chosen.
  Never dropping the access gave 1 and 114/s. That test had passed with its own seed, and failed only once an unrelated change shifted its schedule.
- Own units are held across a round trip only after three plans that were stale in them, and are given up after a grace of waiting for another shard.

## A wrong guess
The design simply deleted the six losses. A review found that a writer then starves. Its own unit `a` precedes the remote `b`, and others hold each for 10 ms. It gets `b`, waits for `a`, yields `b`, gets `a`, frees it to prepare `b`,
and repeats, without one stale plan. So yields now count toward the 16 plans that lead to exclusive admission. Without that, the writer of `writerThatKeepsYieldingIsAdmittedExclusively` has no answer after 3 s.

## Result
In simulated time, 100 events that have queued for 20 ms at one unit all commit within 3 ms of its release, with one prepare each.

**By itself it gains nothing clear on `last_seats`**, whose limit is the CPU of the hot owner's loop. 40 nodes on 32 cores, loopback, syncs of 0.8 ms, no steal, 20,000 requests/s for 8 s, alternating:

| | refused of 160,000 |
| --- | --- |
| before | 19,587; 18,605; 16,797 |
| after | 18,222; 12,732; 16,357 |

p50 was 25 to 31 ms in both, and the busiest loop was 83 to 93% busy. One of the later runs had its history checked, and passed.

| | before | after |
| --- | --- | --- |
| graces | 3, one of them doubling | 1 |
| reasons to hold own units after contention | 3: six losses, doubly contended, only read | 2: three stale plans, only read |
| constants of `WaitPolicy` | 8 | 4 |

Production code: 157 lines added, 91 removed. Each of seven mutations fails a test of `YieldOnDemandTest`: always yielding, never yielding, no repeated report, uncounted yields, a stale first plan that keeps its access,
own units that are never held, and own units that are held during a wait.
