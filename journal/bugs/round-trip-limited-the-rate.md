# Idle nodes refused requests at a long round trip

**Found by** a measurement on 18 machines: 5 to 9% of 20,000 requests/s were refused at 25 ms, with no loop over 42% busy.

**Cause.** The bounds on unanswered prepares and on running events were constants, so latency limited the rate. The backlog was then refused after 1 s.

**Fix.** Both follow the queueing delay; see [flow control by queueing delay](../flow-control-by-queueing-delay.md).

**Cost.** Two bytes in each message between shards. A true overload is refused after 1.6 s instead of 1, with less goodput until then.

**Tests.** `LongRoundTripTest`, `SendWindowTest`, `EventWindowTest`, `BacklogTest`, `CpuOverloadTest.burstOfOneSecondDrainsWithoutRefusals`.
