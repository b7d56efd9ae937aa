# Starved nodes depose leaders and leave outcomes unknown

**Found by** the benchmarks on 200 and 400 nodes, and by an independent check on a cold cluster.

**A defect of the simulator** made the first two tests fail. An iteration that ended during a pause did not flush on resuming, but read more input first, so a throttled node could stay silent
for many periods. A real process continues where it stopped. With that corrected (`SimulatedProcessTest`), both tests pass unchanged, and the bug needs the heavier loads below.
A simulated pause does not stretch the CPU time of a message.

**Cause.** A refusal costs a node a message too. Above the rate at which it can refuse, its input queue grew without a bound, and heartbeats and answers waited behind requests.
A client sent everything that it had held, and up to 256 copies, whenever a leader answered again.

**Fix.** While a leader lags or leaves a probe unanswered, and until the client's queue for it is empty, a client has at most 16 more unacknowledged requests at a shard than that has acknowledged in
the last 250 to 500 ms. It holds the others, and refuses the excess as `overloaded` once that has lasted 3 s. Elections did not change.

Six simulated nodes that are paused for 80 ms of every 100, under load for 20 s:

| CPU for a message | requests/s | before (2 or 3 seeds) | after |
| --- | --- | --- | --- |
| 4 ms | 1,000 | 281 to 341 `unknown`, up to 4 leader timeouts | no `unknown` and no timeout (40 seeds) |
| 2 ms | 6,000 | about 80,000 `unknown`, under 700 commits | no `unknown` and no timeout (40 seeds) |

**Failed attempts.** A window only while the measured lag lasted left 12,000 to 37,000 `unknown` in the second row, because one fast answer released the whole queue. With twice the period, 2 of 24 seeds had some.
A minimum of 4 instead of 16 lowered the goodput, and did not end the open case.
Probing a leader less often as its lag grows, with a minimum of 4 only above a lag of 250 ms, left no `unknown` at 10 ms a message in 22 of 32 seeds, and at most 99 instead of 440 to 1,292.
It was not kept, because a client whose round trip rose to 1.2 s then refused 3,000 of 20,000 requests. With a fixed minimum of 4, four of four seeds had none, and the goodput at 4 ms fell by a sixth.

**Still open.** At 10 ms a message, some requests still end `unknown` (about 15,000 of 20,000 before), and a leader can time out. Each client has its own minimum, so thousands of clients are not limited.
A request with an idempotency key is still sent, without its payload, because only its shard can refuse it; only [its submitter is slowed](keyed-overload-ends-unknown.md). A node that does not run for 400 ms cannot be told from a failed one.

**Cost.** After a failover or a pause, a client's held requests leave in batches that double with each round trip, instead of at once.
On 40 nodes at 20,000 requests/s, with the hot leader paused and then killed, nothing was refused or unknown (three runs each). The slowest request took 741 to 924 ms instead of 704 to 820 ms,
and the node's return delayed a request by over 100 ms in 5 of 6 faults instead of 1.

**Tests.** `StarvedNodesTest.clientRefusesWhatTheNodesHaveNoTimeToRefuse`. `nodesThatHandle100MessagesASecondLeaveNoOutcomeUnknown` is expected to fail.
