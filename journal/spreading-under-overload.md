# Spreading under overload

Continues [spreading](load-spreading.md) and [counter shares](counter-shares.md).

## Problem
A step from idle to 100,000 requests/s with 80% on one department refused 77,566 requests over 4 s at 3b05906e, on 3 nodes of 10 loops and 32 cores.
With 4 million students on 40 machines, the department took a minute to spread.

## Method
The registration example ran in the simulator with the generated catalog and trace, cut to 100,000 students, on 30 loops. Each phase of each move was logged. That rig was throwaway code, and is not in the repository.

- Charging each loop its measured thread time reproduced the refusals (96,621), and gave a profile of the hot loop. On a shared machine it was too noisy to compare variants.
- So the comparisons use fixed charges for a prepare, a run, a validated claim, a write and a replicated byte. The hot shard then serves about 65,000/s. This model has no compiler, and its spread cluster is faster than the real one.

## Causes
**The moves were cheap, but starved.** Once the load had ended, a move of 300 contexts took 15 ms. Under it, moves took up to 680 ms, and the split 312 ms.

| cause | change (77483252) | gain by itself, simulated |
| --- | --- | --- |
| A request may overtake a waiter whose holder is older than 30 ms. On an overloaded shard every holder is, so a move waited up to 560 ms for its access | 300 ms for an exclusively admitted waiter, unless the holder's shard is silent | The split took 90 ms instead of 312, with measured time and the earlier trigger |
| Each of a move's ten steps, and each slice of its validation and commit, waited one iteration of about 25 ms behind up to 2,160 prepares | A coordinator that has deferred events halves its window, and omits the burst factor, for 300 ms after each notice of a spreading. An empty notice precedes the split | 53,121 refused to none, together with 4 moves at a time instead of 3. With the throttle, 3 and 4 refused the same |
| A waiter was turned back when the move was applied, and searched for its context until the move had committed | The answer waits for the commit, and so follows the notice | A quarter of the fetches; in `SpreadingTest`, 46 instead of 885 |
| Sampled members were named in several batches, which waited for each other. Unsampled ones beyond a move's budget stayed for good, since their owner had left | Only roots are queued, and a move returns the members that remain | Not measured alone. It may explain the minute with 4 million students, which was not rerun |
| A client sent one request for each moved context to its former home, which ran it remotely | After 32 corrections in a second, it forgets all homes on that shard | With 80% reads at 200,000/s on 160 shards, the hot loop was saturated for 0.8 s instead of 1.2 |
| The trigger needed 0.3 s, and one period below 8,000 visits/s restarted it. The slow one needed 95% of a core, which a loop that waits for cores never gets | 0.1 s; lower bounds for a period; two triggers that use late timers | Not measured alone. `CpuOverloadTest` did not split at all in one build |
| The warm-up neither split nor spread | It does both | Not visible: the compilers still took 5 cores in the first second |

Together: 61,658 refused at c14bb362, where the hot loop was still saturated after 3 s, against none and 1.3 s at f8e0c514. With 400,000 students, none and 1.5 s. The slowest request took 0.8 to 0.9 s.

## On real nodes
The same step on 32 virtual cores, with loopback and syncs of about 1 ms. Single unchecked runs; all but the first are of drafts.

| build | refused | notes |
| --- | --- | --- |
| 3b05906e | 77,566 | over 4 s |
| The changes above, 4 moves at a time | 68,576; 54,600 | over 2 s. The hot loop was only 70% busy, and 13 cores were idle |
| The same with the window not halved | 52,580 | |
| Queues may also grow until 1 s after the last notice (e9158f15), 3 moves at a time | 117,837 | 3.2 cores were stolen |
| The same after 4 s at 5,000/s | **0** | p99 by second 1,686, 1,416, 845 and 149 ms; 9,630 contexts had moved after 2.1 s |
| From idle, 8 moves at a time | **14,875** | all 10,755 had moved after 1.3 s |

**The simulator misled me about the pace.** There the hot loop's CPU limits the moves, and their number hardly matters. Real moves took 110 to 430 ms each on a loop with time to spare. So eight run at a time (28719c5c).
The last two rows lack the allowance for busy compilers of c14bb362.

## When not to spread
Plain `opening` spread nothing in a step to 130,000/s, refused nothing, and then saturated at 151,000/s, against 148,000 before.

At saturation the evidence is mixed, in single runs of other drafts. With 10 loops a node, which wait for cores, spreading lowered the rate from about 145,000/s to 122,000. With the default 8, it raised it from 140,000 to 170,000.
So a loop at 95% of a core spreads as before. One that only has late timers spreads unless a fifth of the shards ask for one-phase commits, which they do above 60%.
No test covers that exception: I found no simulated load in which the others were that busy and the trigger still fired.

## What failed
- **Keeping a prepare that waits behind a move in its window,** in place of the notice. The windows filled with waiters, and goodput fell to 2%: 10,637 refused with 12 moves at a time.
- **Sixteen moves at a time** before the batches were disjoint: 106,476 refused, as they waited for each other and shared one queue of slices.
- **Spreading by size, before the load,** was not built. Size does not show load, and spread events cost about a sixth more CPU.

## What stands in the way
- Only 26,000 requests are answered in the first second, while 14 cores are idle. The backlog becomes latency of 1 to 2 s, or refusals. A move runs twice, since its first plan is always stale, and prepares nearly every shard for the directory's entries.
- A move deletes and logs each unit at its source, so its time grows with the rosters.
- [On separate machines](where-the-time-goes.md), with 4 million students, the department still takes 37 s to spread.
- No automatic move failed in any of these runs, so the rare failure is still unexplained. One that ends with its leader's term is counted as failed too, and is not logged.
