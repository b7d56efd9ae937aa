# Why a loop waits for a core beside idle ones

## Problem
On a virtual machine of 4 cores, a loop waits for a core for a third to two thirds as long as it runs, while over a core is idle. That bounds the rate between machines, and adds to every hop.

## Method
Six machines ran 3c12e536 with 60 equal departments. A script changed the scheduling of each node's threads every 4 s, on all machines at once. Each row covers 9 or 10 seconds of one unchecked run, at a round trip of 2 ms and a steal of 0.2 to 0.6. Times are in ms.

| variant | 12,000/s: p50, p99 | 70,000/s: p50, p99 | refused | a loop runs; waits |
| --- | --- | --- | --- | --- |
| As it is | 12.0, 62 | 46, 367 | 6,920 | 58%; 18% |
| Each loop has a core, and all other threads share the other two | 13.6, 44 | **30, 243** | 21 | 59%; **9%** |
| Only the loops and the I/O thread are pinned | 10.7, 39 | 32, 566 | 3,257 | 59%; 13% |
| Loops and the I/O thread at nice -10 | 10.3, 30 | 48, 391 | 3,576 | 58%; 17% |
| Other threads do not preempt (`SCHED_BATCH`) | 13.1, 52 | 49, 455 | 31,616 | 57%; 18% |
| An idle-class thread spins on each core | 25.0, 114 | 114, 1,037 | 230,610 | 39%; 36% |

The last row's backlog reaches into the next variant, which was `SCHED_BATCH`, so that row is too pessimistic.

## Result
**Wrong guess:** that the wait is the wake-up of a halted virtual core, which spinning would avoid. Spinning doubled it.
Half of the wait is the guest's placement of the node's own threads on a loop's core: separating them halves the wait and cuts p50 at saturation by a third. It does nothing for p50 at a low rate.

It was not built. A node cannot tell that it has its cores to itself. Two nodes on one machine, or two containers with CPU quotas, would pin their loops to the same cores and lose half of their rate.
