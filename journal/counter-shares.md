# Counter shares

## Problem
After [spreading](load-spreading.md), the hot department's shard still took part in every enrollment, and its loop stayed 93% busy. No number of nodes helps a shard that sees a fixed share of all traffic.

In the simulator, the prepares that still reached it claimed the quota's counter, and read the quota's header and limit and the department's header and fields.
Only the counter is written. The rest qualifies for standing copies, which save nothing while the counter needs the prepare anyway.

## Options

| option | verdict |
| --- | --- |
| Let the application shard its quota | Every application would have to get the limit right across shards, and would pay when it is idle |
| Keep shares in plans only, and leave the field's value in place | Local reads, reads behind gates and the export would all read a stale value |
| Store bounds with each share | An assignment, a deletion or a lowered limit would have to visit every share |
| Replace the value by a marker with the base and the bounds, and keep each share on its coordinator's shard | Built (43af1b05) |

The marker has a generation, and the shares are stored under it. A coordinator reads the marker from a standing copy, so whatever overwrites or deletes the field recalls the copies and thereby ends the split.
Moves, deletions and assignments needed no knowledge of shares. A sweep removes the shares of a dead generation.

A run first plans on its own share. That stands only if its guard holds whatever the other shares are, within their bounds. Otherwise it runs again and reads all shares, and merges them if it changes the counter.
So a share that is used up never causes a rejection. [The protocol](../docs/protocol.md) has the rules.

All shares have equal bounds. A share that runs low takes room from one other share, by an ordinary event, so no refill involves all shards.

## What went wrong on the way
- A split that ran beside the moves took 0.6 s in the simulator, because events that wait behind a move keep their claims on the counter. It now comes first.
- Plans from before the split waited for the counter, although they were certain to be stale. They formed a convoy, which looked like contention and set off hand-downs and gathering. They are now turned back at once.
- Checking those waiters again took a quarter of the hot loop.
- The fault that splits random counters in all workloads found that a `final` field must never be split.

## Measured
In the simulator, with 30 shards and all of 70,000 requests/s on one department, the hot shard's messages fell from about 5,000 to 1,600 in 100 ms. The others had about 1,140.

On 3 real nodes of 10 loops and 32 cores, closed loop, in single runs without steal:

| | requests/s |
| --- | --- |
| Even traffic | 134,500 |
| 80% on one department | **127,000**, which is 94% |
| The same from idle, with the history checked | 116,000; passed |

That build had the same shares, but ran 16 moves at a time. A build just before 996edaaa reached 102,500/s while 4.8 cores were stolen, with no even run beside it.

## Tests
`CounterSharesTest` has one case for each trap. I removed ten rules in turn, and nine removals fail it. The tenth rule keeps a rejected event's delta from its share, and the transaction discards that write anyway.
`SplitCounterTest` covers `deploy`, backup, export and `recover`. The `quotas` workload asserts that counters split and merge under faults; 6,499 of 6,500 seeds passed, on several builds.
In the other, a replica was still recovering 30 s after the faults had ended.

## Limits
- An exact read of a split counter needs every shard, so it fails while any shard is unavailable. Over 16 such reads a second merge the counter.
- The transition [delays requests](spreading-under-overload.md) for about two seconds.
