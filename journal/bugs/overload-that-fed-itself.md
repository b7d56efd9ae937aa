# An overload that fed itself

**Found by** the simulator. At 1 ms of CPU a message and six times the capacity, nothing committed, half of the requests ended `unknown`, and the cluster did not recover when the load fell.
Hand-downs to one context at twice the capacity ended in elections. The first test of this had been eased to three times the capacity.

**Cause.** Resends, leader queries and inquiries follow the clock, so a long input queue made more of them than the nodes could handle. Switching off the first three of four sources
(client resends, queries, inquiries, coordinator resends) did not help, and switching off all did. Hand-downs had no flow control, so their receiver spent its time on refusals.

**Fix.** A leader query measures the round trip. A shard whose answer is 40 ms slower than the fastest *lags* for 4 s. Meanwhile timeouts cause almost no resends to it, and queries and inquiries
follow the lag. A shard has at most 256 unacknowledged hand-downs to another, or 16 unfinished ones while that lags, and queues or refuses the rest itself.

| simulated load | before | after |
| --- | --- | --- |
| 1 ms a message, 1,000 requests/s for 10 to 12 s | 5,180 `unknown`, and no recovery in 4 s (one seed) | None `unknown`, and recovery in 2 s (five seeds) |
| 60 µs a message, 30,000 hand-downs/s for 2 s | 4 elections, 29,190 refusals as `no majority`, and no recovery in 4 s (one seed) | No election, and only refusals as `overloaded` (four seeds) |

Delaying each resend in proportion to the lag only postponed the copies. A limit on all unfinished hand-downs let those that wait for a failed shard block the others of their context.

**Still open.** At six times the capacity, the events that started first contend for about 8 s, in which the goodput is 10 to 100 of 170 a second and some refusals say `deadline exceeded`.
`SaturationIssueTest.sixfoldLoadOnSlowNodesKeepsGoodput` has the original requirement. Under excess hand-downs the goodput varies widely, and with nearby parameters or 180 µs a message some seeds still had elections.

Three further attempts missed the required 136 commits a second in the fourth and fifth second (four seeds each). With the [client's window](starved-nodes-depose-leaders.md) there were 41 to 70,
also with a shard's window of 8 events 37 to 81, and also with stalled events keeping their slots 46 to 95.
Fewer probes of a lagging leader gave 37 to 85 with a stricter client throttle, and 60 to 104 with a client window of at least 4 instead of 16. One of four seeds without these changes had 554 `unknown` and elections in 20 s.

`OverloadTest` requires its original goodput again. Its original window of 256 events after 60 ms needs faster growth, with which two of four seeds had elections, so that test is kept as expected to fail.

**Cost.** A message that is lost while its shard lags is resent up to 4 s later, and the search for a failed leader that lagged can start up to 1 s later. A leader query and its answer have 8 more bytes, and a new client sends one.

**Tests.** `ContentionBacklogTest.slowNodesRecoverFromSixfoldLoad`, and the hand-down and lag tests of `OverloadTest`.
