# A committed keyed HTTP request is repeated as 404 or 400 after a deployment

**Found by** an independent tester of [an earlier fix](keyed-request-misreported-across-deployment.md). A deployment renamed one method and added a parameter to another. The identical
repetitions of two committed requests then got 404 and 400, which mean that no event was sent.

**Cause.** `EventRoutes.runEvent` reported a request that no longer converts without asking the key's shard.

**Fix.** It sends a version query with the key and the hash of the path and body. The shard returns the key's outcome, or confirms its term and says that there is none.
It stores nothing: an ordinary look-up would refuse the key for good, so a caller could not correct a mistyped request.

**Cost.** The outcome comes without its result, whose type may be gone. A malformed keyed request gets 504 while its key's shard is unavailable, and 422 if its key was used for another call.

**Tests.** `HttpOutcomesIT.repetitionGetsItsOutcomeAfterItsMethodIsRemovedOrChanged`, `EventRoutesTest.committedKeyIsNotCalledMissingAfterItsMethodIsRemoved`.
