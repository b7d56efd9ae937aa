# One bound on running events

[A sudden overload](sudden-overload.md) adds a rule for a busy loop, and supersedes the one for its evictions.

## Problem
Flow control took ordinary contention for thrashing. When many exact reads each waited one round at a different context, the window shrank to 4,
and the delay became refusals. A throwaway patch with a fixed window gave a p99 of 23 ms instead of 316 ms on that traffic, in a simulator that charged measured CPU time.
The code was spread over three packages, with 45 named constants.

The plan was to keep one bound, its queue and the shrinking for late timers, and to delete every reaction to waits. **That collapsed, so one such rule remains.**

All figures are simulated, from single runs. Five nodes run events that assign 3 of 500 counters, and each received message costs CPU time.

## The window
Commits in the sixth second. The capacities are about 2,000 and 700 a second.

| rule | 100 µs a message, 4 times the capacity, with retries | 300 µs, 3 times |
| --- | --- | --- |
| before: shares of waiting events, and context counts | 1,835 | 648 |
| a fixed 128, shrinking only for late timers (the plan) | 110 | 11 |
| the same, with timers late after 10 ms instead of 40 | 131 | 48 |
| shrinking for events older than 100 ms, once the queue refuses | 1,015 | 20 |
| that, once the window is full | 1,658 | 594 |
| shrinking when 8 contexts have waiters older than 100 ms | 1,533 | 593 |
| older than 50 ms | 1,790 | 608 |
| more such contexts than the square root of the capacity | 1,860 | 606 |
| **that, growing only as events finish** | 1,788 (1,884 in the third second) | 644 |

With the fixed window, 1,280 events hold 500 counters. Their reruns, yields and inquiries use the CPU, but the timers stay on time, so nothing shrinks.
Waiting for a full window or a refusing queue reacts too late: the events that have started by then need seconds to drain.
The chosen rule ignores any wait under 50 ms and queues at up to 11 contexts, which is the traffic that used to be throttled. The window for handed-down events has no such rule, and needed none.

- **A failed coordinator looked like thrashing** for the 100 ms before it counted as silent. So the first shrink also needs more late contexts than young events that have finished.
- **Isolation without context windows.** The first four waiters of a context keep their slots, and later ones leave. Before, every stalled event left unless the window was congested.
- **An inquiry from a cut-off shard ends its silence** for 100 ms, in which 128 slots fill. Slow events therefore leave after 100 ms instead of 200.
- **A saturated node takes healthy shards for silent,** evicted their events and started more: 2 commits in the seventh second at 1 ms a message, against 61 when saturation stopped both kinds of eviction for a second.
  Keeping slow events lowered the commits of `StarvedNodesTest` from over 4,000 to 3,191, so only the rule for silence was kept.

## The bound for each destination
Prepares and hand-downs now share one. A hand-down may wait long at its receiver, so above half the bound it asks to be acknowledged on arrival.
Eight nodes, one of them saturated at 100 µs a message, three times its capacity:

| unanswered at the hot shard, from all nodes | slowest request of the sixth second | recovery |
| --- | --- | --- |
| before: 512, or what it answered in 50 ms, or 2,048 while fast | 369 ms | 1 s |
| 2,048 | 2,939 ms | 4 s |
| 1,024 | 2,530 ms | 3 s |
| 512 | 367 ms | 1 s |
| 256 | 258 ms | 1 s |

With 80 shards, 512 is 13 for each node, which [defers bursts](metastable-overload.md). So the bound is still four times as large while answers are fast. Only the adaptive part is deleted.

## The queue of a context
Each review compared every unblocked waiter with all others. It is now compared only with those that have begun to block since. An arrival still costs one pass.

## Count
| | before | after |
| --- | --- | --- |
| mechanisms | 19 | 14 |
| named constants | 45 | 20, of which 17 are in `FlowLimits` |

Deleted: growth to 512, context windows, congestion with its shares and its onset and renewal counts, the refusal of old waiters, the adaptive prepare capacity, both hand-down limits,
and the congestion flag for colocation. Added: the rule above, the slots for each context, and the acknowledgment. The goal of a third is missed.
Main code: 843 lines removed and 741 added.

## Cost
A shard runs at most 128 events that are younger than 100 ms, so with events of 20 ms it finishes 6,400 a second, where 512 allowed more.
One overloaded context now delays the other events that are handed down to its shard.
