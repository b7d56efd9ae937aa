# Retries waited for the common pool

**Found by** an independent tester. With the pool occupied, `withRetries(20 s)` sent no retry, and ended after 59 s. By reading: `close` left a call pending until its backoff had ended.

**Cause.** The backoff used `CompletableFuture.delayedExecutor`.

**Fix.** It is a timer of the client's loop, and `close` ends the waiting calls.

**Tests.** `UnconnectedClientTest.retryRunsWhileTheCommonPoolIsOccupied` and `closingEndsTheBackoffOfARetry`.
