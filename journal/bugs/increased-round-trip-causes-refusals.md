# A client refuses requests after its round trip rises above 500 ms

**Found by** an independent tester. At 1,500 requests/s on three healthy nodes, a proxy raised the client's round trip from 20 to 620 ms. The client refused 1,342 of the next 7,500 requests as `overloaded`.
It is a regression: the client refused none before it had a [request window](starved-nodes-depose-leaders.md). A constant 600 ms passes.

**Cause.** `ClusterRouter.minRoundTripNs` never rises, so the added delay counted as lag permanently. `RequestWindow` counted only 250 to 500 ms of acknowledgments, which is less than one round trip.

**Fix.** The answer to a leader query says whether the node has been neither paused nor saturated for 2 s. After two such answers in turn, a client takes their round trip as that of the path:
it is no lag, and the window counts acknowledgments over it, up to 2 s. At 700 and 1,200 ms, all of 20,000 simulated requests committed (four seeds each).

**Cost.** One more byte in that answer. A round trip that rises while the leader stays saturated still counts as lag.

**Failed attempt.** Trusting one answer left outcomes `unknown` in `StarvedNodesTest`, since an overload can delay the last answer that precedes it.
Delaying only `Channel.CLIENT` does not reproduce it, because leader queries measure the lag.

**Test.** `IncreasedRoundTripTest`.
