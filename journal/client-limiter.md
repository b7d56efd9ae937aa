# The client's limiter, and announced results

[A sudden overload](sudden-overload.md) supersedes "What remains".

## Problem
A client had a throttle after refusals, a request window for a lagging leader, and two resend budgets. Three bugs remained:
[a longer round trip caused refusals](bugs/increased-round-trip-causes-refusals.md), [a saturated uplink left outcomes unknown](bugs/saturated-uplink-leaves-outcomes-unknown.md),
and [so did a result that took over 8 s](bugs/relayed-client-backlog.md). An earlier fix of the first had worsened the second.

All figures are simulated, from single runs. The three fixes were not run on real links.

## Causes and rules
| cause | rule |
| --- | --- |
| The client noticed delay only after 100 ms of silence, and a link that delivers evenly is never silent | It times the acknowledgments of its own requests |
| It resent what was still in its own queue, which doubled the bytes | A request is resent only after a later message was answered. A probe carries the sequence number that its answer acknowledges |
| One horizon of 250 ms had to suit a starved leader and a long path | A reply says whether the leader's timers are late. If not, the horizon is 1 s |
| The outcome arrived only with the last byte of the result | A short reply precedes a result above 64 KiB. The copy that asked for the outcome during a transfer is deleted |

`SaturatedUplinkTest` went from 12,356 unknown outcomes to none, and `IncreasedRoundTripTest` refuses nothing at 700 ms.

## What failed
- **One formula for everything:** unacknowledged plus lately refused requests may not exceed the lately executed ones. Goodput held, but the limit opened and closed in lumps, the shard's queue left its
  overloaded state, and at three times the capacity the slowest request took 4,089 ms instead of 367. The permits stay as a second rule of the same class.
- **Resending whatever was acknowledged,** within the window: 10,407 copies of about 8,000 requests at 1 ms a message, and 1,631 unknown outcomes on starved nodes. The small budget for a slow shard stays.
- **Holding requests for 3 s while the shard refuses.** They left later as one flood: recovery took up to 3 s instead of 1 s. They are now refused after 400 ms.
- **A free permit every 2 ms** allowed 500 requests a second to a shard that executes 17. At 50 ms or more, the goodput under fourfold load rose from about 1,870 to 2,100 a second, in a build that had other changes too.

## Count
Two classes with 6 constants, and two resend budgets beside them, became one class with the same four rules and 5 constants. This is a move more than a reduction, and the goal of a third is missed.

## What remains
- Six times the capacity at 1 ms a message still gives 13 to 62 of 170 commits a second in seconds 2 to 5 (`SaturationIssueTest`). The events that start in the first second contend until they drain.
- Nodes that handle 100 messages a second still leave outcomes unknown (`StarvedNodesTest`).
- When events contend as well, four times the capacity with immediate retries has one second, the third, with 15 to 35% of the goodput. Without contention every second keeps 80% (`CpuOverloadTest`).
- A round trip above about 1.2 s exceeds the horizon.
