# A committed keyed HTTP request is repeated as 404 or 400 after a deployment (open)

**Found by** an independent tester of [an earlier fix](keyed-request-misreported-across-deployment.md). A deployment renamed one method and added a parameter to another. The identical
repetitions of two committed requests then got 404 and 400, which mean that no event was sent. A look-up by request id says `committed`.

**Cause.** `EventRoutes.runEvent` reports a request that no longer converts without asking the key's shard.

**No fix has been tried.** An ordinary look-up would refuse the key for good, so a caller could not correct a mistyped request. It needs a look-up that stores nothing.

**Test.** `EventRoutesTest.committedKeyIsNotCalledMissingAfterItsMethodIsRemoved`, expected to fail.
