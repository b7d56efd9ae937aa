# A client that saturates its link gets thousands of unknown outcomes

**The open case is fixed** since, by [the client's limiter](../client-limiter.md).

**Found by** an independent tester. A client submitted 500 writes of 1 KB a second for 30 s, through 2 Mbit/s to three healthy nodes. In three runs, 1,794 to 3,240 ended `unknown`.
Before the [fix for an increased round trip](increased-round-trip-causes-refusals.md), 0, 211 and 0 did.

**Cause.** That fix took the delay in the client's own queue for the path's round trip, and widened the request window. The wider window lengthened the queue, until sent requests outlasted their 8 s.

**Fix.** It is undone, since its bug gave only explicit refusals. The wire version rises to 4. One rerun had 81 unknown outcomes; two other loads had 0 and 97, against 1,028 and 468.

**Failed attempt.** Limiting the estimate to 800 ms passed in the simulator. On real nodes, two runs still had 568 and 540 unknown outcomes.

**A false `no majority`.** In the simulator, 407 of those writes had that reason, since no leader query was answered in time. [Silence no longer gives it](unreachable-leader-called-lost-majority.md).
Two runs on real nodes behind a kernel queue of 2 Mbit/s then had no such reason, and no unknown outcome.

**Still open.** On a simulated link that delivers evenly and queues without bound, 12,356 of those 15,000 writes end `unknown`.
The cause is that a client measures lag only after 100 ms without a reply, and so does not apply its window.

**Second attempt.** The client measured the lag whenever a reply took over 250 ms. On the even link, the unknown outcomes fell to 0 at 300, 500 and 1,000 writes a second, and from 36,982 to 2,476 at 2,000.
With 1 s instead, 1,675 remained at 500. Refusals after an increased round trip were unchanged up to 550 ms, and rose from 1,068 to 1,102 at 700 ms.
It is not merged: it would apply the window, and its refusals, to every cluster with that latency, and was not run on real nodes.

**Test.** `SaturatedUplinkTest`, with an expected failure for the even link.
