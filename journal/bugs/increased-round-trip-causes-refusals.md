# A client refuses requests after its round trip rises above 500 ms

**Fixed** since, by [the client's limiter](../client-limiter.md).

**Found by** an independent tester. At 1,500 requests/s on three healthy nodes, a proxy raised the client's round trip from 20 to 620 ms. The client refused 1,342 of the next 7,500 requests as `overloaded`.
It is a regression: the client refused none before it had a [request window](starved-nodes-depose-leaders.md). A constant 600 ms passes.

**Cause,** from reading the source. `ClusterRouter.minRoundTripNs` never rises, so the added delay counts as lag permanently. `RequestWindow` counts only 250 to 500 ms of acknowledgments, which is less than one round trip.

**Failed attempt.** Leaders reported whether they had spare capacity. After two such answers, a client took their round trip as that of the path, and its window counted acknowledgments over it, up to 2 s.
That fixed this bug, and was undone because it [left outcomes unknown](saturated-uplink-leaves-outcomes-unknown.md). Trusting one answer did so in `StarvedNodesTest` too.
Delaying only `Channel.CLIENT` does not reproduce it, because leader queries measure the lag.

**Test.** `IncreasedRoundTripTest` passes up to 1.5 s, and is expected to fail at 2.5 s.

**Later.** [A window that a silence does not shrink](../client-window-and-suspicion.md) also bears a rise to 2.5 s.
