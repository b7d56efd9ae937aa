# Spreading before the loop saturates

Replaces the triggers and the pace of [spreading under overload](spreading-under-overload.md), and the return of spread contexts in [returning moved contexts](returning-moved-contexts.md).

## Problem
- Five triggers needed 6,000 to 15,000 served visits a second and 60 to 95% of a core. Between machines the hot loop is saturated while it runs for 45% of the time, and waits for a core for 29%. Ten machines never spread.
- With 4 million students, 10,829 contexts took 37 s to move, and 3,940 returned during the peak.
- On 18 machines at 30,000/s, with half on one department, the spreading itself halved the answered rate and refused 1,744 requests.

## Method
The registration example ran in the simulator with a hot department of 150 courses, at a round trip of 2.5 ms, on loops that get 75% of a core. The rig was throwaway code.
It charged each loop either its *measured* thread time or *fixed* costs for a message, a byte, a run, a claim and a write, times a factor for a slow machine.
The machine was very busy, so measured charges vary by a factor of two between runs. **All figures below are simulated single runs,** unless they say otherwise.

## Why ten times the data was ten times slower
**The department's courses had no parent on their shard.** With 4 million students its shard exceeds the size threshold, and the balancer moves 22,465 contexts, which is all courses, sections and the quota, to one other shard.
That becomes the hot one. A subtree needed an owner on the same shard, so the courses could not move, and each section was a subtree by itself. A round moved the thousand sections that its sample had shown, ten in each move, of 20,460.
Those sections also returned one by one. A member whose only owner lives elsewhere is now a root too.

The counters of 40 real machines showed this: no validation slice, and 75 worker runs for 400 contexts a second. **My rig had missed it,** because it had no shard of that size, and I had landed the fix below as the explanation. That limit is the next one, once whole courses move.

The department has 150 courses at every size, but a course has 136 sections instead of 24, and 70 in the rig. Its move then exceeds the 1,024 units above which a validation runs in slices, and a shard ran **one slice in each iteration of its loop, for all moves together.**
An overloaded loop has iterations of 30 to 150 ms. A move validates twice, so a hundred moves needed several hundred iterations, however many ran at once. I had first suspected the rosters, as had the earlier entry; they are nearly empty at the step.

A task now runs slices for as long as it has waited, up to 30 ms (`SliceQueue`). A step from 20,000 to 200,000/s with 80% reads, on 160 shards, with 10,700 contexts to move:

| charges | build | slices in 250 ms | contexts moved | refused |
| --- | --- | --- | --- | --- |
| measured | before | 4 to 15 | 2,278 after 2.5 s | 23,313, and going on |
| measured | slices, and a move every 10 ms | 14 to 78 | all after 1.75 s | 0 |
| fixed | before | 11 to 32 | 10,407 after 2.75 s | 3,184 |
| fixed | slices, and the pace below | 9 to 61 | all after 2.25 s | 0 |

With fixed charges the iterations are shorter, and the source's CPU limits both builds.

## The pace
A step from 20,000 to 55,000 writes/s on 40 shards, a mild overload, with fixed charges and 3,595 contexts:

| moves at a time | worst p99 of 250 ms | all moved after |
| --- | --- | --- |
| 1 | 446 ms | over 2 s |
| 2 | 427 | 1.75 s |
| 4 | 417 | 1.25 s |
| 8 | 550 | 1 s |
| One every 10 ms, up to 32 | 825 | 0.75 s |
| Two, and further ones at a pace that reaches every shard in 1 s | 548 | 1.25 s |

**Wrong guess:** that all at once would be gentlest, since it ends soonest. Moves that share a saturated loop advance in step, so each stops its events for the whole time.
A move prepares the hash shard of each of its contexts, and took about 300 ms between machines, so I chose the pace, which runs more at once when each takes longer.

**That failed on real machines** (998a3aed). They are slower at a move than the rig, so nearly all ran at once. On 10 machines at 80,000/s the stopped events filled every coordinator's window, the whole cluster answered 6,000/s for a second, and 168,000 requests were refused.
Now two moves run at a time, and one for each eight shards, up to 16, only while requests wait for 100 ms. The later tables with a pace are of that earlier build.

**Cost.** Large subtrees leave later at this pace. `SpreadingTest.largeSubtreesLeaveAShardWhileItIsOverloaded` has 40 subtrees of 502 contexts, at twice the shard's capacity:

| build | the test's bound |
| --- | --- |
| 998a3aed | All subtrees on their hash shards after 1.5 s |
| df605fc8 | Over a quarter of the roots away after 2 s. An independent review found that far too loose |
| since then | All subtrees, with every member, on their hash shards after **2.2 s**, while the requests go on |

Sampled every 100 ms, the first subtree has moved after 1 s, 8 of the 40 are on their hash shards after 1.5 s, 38 after 2 s, and all after 2.1 s.

## Before saturation
On 40 machines a step to 60,000/s saturated the hot loop at once, and its moves then gave a p99 of 2.1 s. At 20,000/s it had had time to spare for 35 s.
So a shard also spreads after 2 s with 2,500 visits a second, if half of its loop's load is visits beyond the ordinary ones. The main job does that in its first seconds.

The main job on 40 real processes and 24 busy cores, in single unchecked runs of 5 + 8 s:

| | p99 by second of the warm-up | p50 | p99 | worst second | CPU a request | busiest loop |
| --- | --- | --- | --- | --- | --- | --- |
| not spread | 150, 42, 21, 42, 14 | 7.2 ms | 18.7 | 24.8 | 1,500 µs | 32% |
| spread in the third second | 190, 57, **67**, 24, 16 | 7.1 | 24.0 | 31.0 | 1,440 | 25% |

The later seconds vary from 12 to 31 ms in both, so one run does not show whether they differ.

On 20 processes, `administration` spread nothing. **`general_education` pays for it:** its 222 contexts have rosters of thousands, and two seconds had a p99 of 220 and 244 ms while they moved. Of the next seven, five had 14 to 16 ms, and two 114 and 43.
Without the early spreading, its worst second was 104 ms. In another simulation, `batch_jobs` had a p99 of 107 ms with it, 99 without, and 97 with no spreading at all.

With fixed charges and 20,000 sections on 160 shards, all moved between the second and the sixth second at 20,000/s, at a p99 of 245 to 338 ms. The step to 200,000/s then had a p99 of 24 ms in its first second, and refused nothing.
That transition is not invisible: the largest course has over a thousand sections, and stops for its whole move. Smaller pieces of one subtree would be the next step.

## The trigger
Each 50 ms adds the loop's CPU time, less 70% of the period, to an *excess*. While the loop's input queues, its CPU time counts three times.
It counts as more than the period only if the shard's own events, or on average its prepares at their senders, have waited for 100 ms. A prepare reports that wait. The bound is 180 ms, so a saturated loop that copes spreads after 0.6 s.

| case | what handles it |
| --- | --- |
| A slow machine | The only rate in the rule is a floor of 1,000 visits a second |
| A burst that saturates the loop for under half a second | Nothing waits for 100 ms. The first build spread after 0.15 s, and spreading had doubled the simulated p99 of `batch_jobs` |
| A stall, and its backlog | The stall makes the excess negative, and it is reset only once the queue has gone |
| A failover, and its backlog | The first second of a term does not count |
| A starved machine | It has a queue, but too little CPU time |
| Every shard is overloaded | Only the visits beyond three for each event of a typical shard count, so a smaller skew needs a longer overload. With a fixed ratio of four, a span of 0.2 s was noisy enough to spread at a true ratio of three |
| Another shard of the loop is the hot one | Those visits count as a part of all that the loop serves. Without that, a neighbor with three small subtrees split a counter |
| Audits of the hot department | A large read counts as one event for each shard that it would need afterwards |

`isClusterBusy` is gone. It read the requests for one-phase commits, which any loop above 60% makes.

**Wrong guess:** that the senders' waits would be enough. In a mild overload the shard's own events wait first. A step to 60,000/s on 40 shards, with fixed charges, then spread only after 1 s and refused 1,454 requests. With their wait too, it refused none.

## A shorter queue while moves run
With windows that follow the queueing delay, a saturated loop has iterations of 30 to 60 ms, and each of a move's dozen steps waits for one. So a spreading shard reports four times its delay, and its senders hold more back.
Unlike the halved window that this replaces, it holds nothing back from a loop without a queue. That window allowed 7,300 prepares a second at the 18 machines' round trip, which is about what they served in their worst second.

A step to 72,000 writes/s on 40 shards, with fixed charges:

| reported delay | pace reaches every shard in | worst p99 of 250 ms | p99 under 110 ms after | refused |
| --- | --- | --- | --- | --- |
| as measured | 1 s | 1,547 ms | 2 s | 0 |
| as measured | 3 s | 880, without the refused | 2 s | 703 |
| **four times** | **1 s** | 1,039 | 1.25 s | 0 |
| four times | 3 s | 809 | 1.75 s | 0 |

The slower pace is gentler here, but in a deep overload the queues refuse after 1.5 s of growth.

## The return
| option | verdict |
| --- | --- |
| Never | It deletes a few lines, since gathered contexts still need `Returns`. But audits of an owner would need every shard for good, after one peak |
| When the origin reports room | A new message, and the origin has room *because* the contexts are away |
| **When all that a shard holds from one origin is used less than once a second.** Chosen | What returns is at most one use a second for each shard, for which any origin has room. No rate is estimated, and no format changes |

The cost is that a department stays spread at a tenth of its peak, where it returned before. Records of earlier builds keep their own rate, and return by root.

## Counter shares
A counter merged below 1,000 uses a second, which a slow shard may not serve, and the steward heard of uses up to 7.5 s late. So a burst after an idle period could meet the merge, and needed a new split.
The bound is now 100 a second, and a share reports at once when its uses would keep the counter split.

## What stands in the way
- A move runs and validates twice, because its first plan holds no access. It also sends four messages to the hash shard of each context. No single cost was over a sixth of the source's profile.
- The hot shard's own events, a fortieth of all in these runs, wait longest: its window of events shrinks while its loop is saturated. A step to 80,000/s refused 3,405 requests, and the step with 10,700 contexts 34,343 in its first 2.75 s and none later.
  Both ran with the new flow control, and without the shorter queue; the tables before that section ran with the old windows.
- A subtree's events wait for its whole move, and the largest course has a tenth of the load.

## What went wrong: imports
The first build (998a3aed) was run on real processes with `administration`, on 20 nodes. **Its import spread 8,206 contexts and split 22 counters,** and the audits then got 15,030 requests refused in 8 s.
A batch of enrollments prepares every shard, so each shard had as many visits for each event as there are shards, and seemed hot. The old triggers had excluded that by their rates, which I had taken for a mere threshold of load.
An event of over 16 contexts now counts like a large read, and fewer than 1,000 visits a second spread nothing. That run then had a p99 of 28 ms, and `last_seats` one of 43 ms instead of 198, with nothing refused.
