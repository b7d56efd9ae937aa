# One long read gets writes of an unrelated context refused

**Found by** an independent tester. One Java client wrote two contexts of one shard, 3,000 times a second each, while two consecutive read-only events of 2.2 s read the first.
Of 45,000 writes of the second, 3,979 and 1,429 were refused in two runs, and none if the events read a third context. At 300 writes a second, none were refused.

**Cause.** It is a regression: a [long repeated run keeps its access](long-run-starves-beside-writes.md). Its waiting writers exceed the limit of 1,536 stalled events, and are refused as `overloaded`.
The client's `OverloadThrottle` then limits all its requests to that shard. At 6,000 writes a second each, the tester saw the shard's own queue refuse unrelated events too.

**Still open.** The change that causes it is kept, since without it the long event never commits. No fix was attempted.
Yielding once waiters are refused would starve the long event again at these rates. Excluding the refusals of stalled events from the throttle would leave those of the shard's queue.

**Test.** `LongReadOverloadTest`, an expected failure, with a passing control. The throttle refuses 1,483 of 5,000 unrelated writes. It does not cover the shard's queue.
Its rates are 3,000 and 1,000 a second. At 3,000 each, no unrelated write was refused in the simulator: each execution adds two permits, which is exactly enough.
