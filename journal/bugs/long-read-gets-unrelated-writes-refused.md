# One long read gets writes of an unrelated context refused

**Found by** an independent tester. One Java client wrote two contexts of one shard, 3,000 times a second each, while two consecutive read-only events of 2.2 s read the first.
Of 45,000 writes of the second, 3,979 and 1,429 were refused in two runs, and none if the events read a third context. At 300 writes a second, none were refused.

**Cause.** It is a regression: a [long repeated run keeps its access](long-run-starves-beside-writes.md). Its waiting writers exceed the limit of 1,536 stalled events, and are refused as `overloaded`.
The client's `OverloadThrottle` then limits all its requests to that shard. At 6,000 writes a second each, the tester saw the shard's own queue refuse unrelated events too. Each blocked writer stayed 25 ms in a window of 128, which passes about 4,000 a second.

**Fix.** The refusal of a waiter no longer starts the throttle. An event that waits on its own shard for a holder older than 200 ms counts as stalled at once, and leaves the window at the next tick.

**Cost.** Callers that retry such refusals at once are throttled only when they overload the shard's queue. Writers of the blocked unit beyond the 1,536 are still refused.

**Rejected.** Yielding once waiters are refused, which would starve the long event again.

**Test.** `LongReadOverloadTest`. Without the first change, 1,483 of 5,000 unrelated writes were refused beside 3,000 blocked writes a second. Without the second, 1,605 were beside 10,000.
