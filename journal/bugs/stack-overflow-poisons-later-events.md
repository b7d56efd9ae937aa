# One stack overflow made later events fail

**Found by** an independent tester. They were rejected with `BootstrapMethodError` or `NoClassDefFoundError`, and follow-ups became dead letters.

**Cause.** The JVM keeps a failed linkage or initialization for the life of the process, and the run took it for the application's exception.

**Fix.** After each 32 frames of growth, `StackHeadroom` recurses further than those frames and a first use of a class need, so the overflow
happens there. A fixed depth limit would need the size of every frame. Workers have 2 MiB of stack instead of 1. Each method that calls another pays two
counter updates, which were not measured. Recursion inside the JDK can still overflow elsewhere. The stored failure then refuses the
event, and a follow-up is retried. So is one that gets an `OutOfMemoryError` while less than its quarter of the heap is available.

**Wrong guess:** that the stored error names its cause. A repeated `BootstrapMethodError` has none, so every one counts.

**Test.** `StepLimitTest.stackOverflowAtTheFirstUseOfACallSiteLeavesItUsable`, `NodeFailureTest` and `RunScopeTest`.
