# A blocking call in a dependent stage commits and throws

**Found by** an independent tester. With 2,000 pending reads whose stages each made a blocking deposit, 4,672 calls returned and the balance was 5,726.
Thousands threw `RejectedExecutionException`, which has no request id.

**Cause.** `call` submits and then joins. The join throws once the callback pool cannot add a thread.

**Fix.** `Connection.await` then blocks without a replacement thread. A blocking call completes on the network thread, so it needs none.

**Cost.** Other stages wait while all callback threads are blocked.

**Test.** `ConnectionTest.awaitBlocksInAPoolThatHasReachedItsThreadLimit`.
