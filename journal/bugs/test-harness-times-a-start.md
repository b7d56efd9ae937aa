# A test harness gave a node only 10 s to start

**Found by** CI, once, at a load average near 100: `DiskRecoveryIT` failed after a restart with "none of its 1 nodes answered within 10 s".

**Cause.** `ManualCluster.awaitStatus` states a timeout of one minute, but its session gives up if no node answers in the first 10 s. With five busy processes on the test's
core the failure repeated at the same line, and the node's log showed an ordinary start just after the timeout. Twenty runs on less loaded cores had passed.

**Fix.** The harness waits for the first answer within the same minute, and fails at once if every node has exited. A failed process test keeps its directory, since this
failure had left no log to read. The product is unchanged.

**Test.** Every test that restarts a `ManualCluster`.
