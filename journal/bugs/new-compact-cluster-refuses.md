# A new cluster of 200 nodes refused requests in its first seconds

**Found by** the benchmark: 17,920 refusals in 6 s at 20,000/s.

**Cause.** All `compact` nodes compiled the same 400 methods at once, which took half of the machine.

**Fix.** A `compact` node compiles the methods of its ahead-of-time cache as it starts, and the cache is trained on 5,000 events. See [the measurements](../compiling-before-the-load.md).

**Cost.** 2 more CPU seconds for each node, before the first request.

**Tests.** `EagerCompilationIT` and `LauncherScriptIT.nodeCompilesEagerlyUnlessItsWarmUpIsOff`. The refusals themselves need 32 cores, so only the benchmark shows them.
