# A node that restarted under load never warmed up

**Found by** runs on separate machines. A returning zone refused requests when its nodes got their shards back, and their private clusters stayed open for a minute.

**Cause.** The warm-up waited for idle loops, and a follower's loops are busy. Eager compilation should have covered that case, but had lost most of the runtime when its jar was split into modules.

**Fix.** Only the node's own leaders pause the warm-up, and the node tells the balancer when it has ended. Eager compilation selects classes by package. See [the measurements](../compiling-before-the-load.md).

**Cost.** A restarted node uses 15 to 50 CPU seconds while it follows.

**Tests.** `IdleDetectorTest.busyFollowerIsIdleUntilItStartsRequests`, `EagerCompilationIT`, `CompilerQueueTest`.
