# A late result of a watch closed the whole client

**Found by** an independent tester. On links of 1 Mbit/s, a client with 40 large watches closed for good, and logged nothing.

**Cause.** A logged read whose result is late completes as committed with an empty body, as a write does. `WatchClient` decoded that body on the client's loop, which the exception stopped.
A page of a listing or search threw `MalformedDataException` in the same way.

**Fix.** Both treat a missing result as a retryable refusal. A failure of the loop is logged.

**Tests.** `ClientProtocolTest.lateResultOfAWatchIsARetryableRefusal`, `ReadSubmitterTest`.
