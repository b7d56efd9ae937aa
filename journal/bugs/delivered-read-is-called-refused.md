# A look-up calls a delivered read refused

**Found by** the check of the promises, and shown again by an independent tester: the `request_id` of a 200 for a read, or of a 409, was looked up as `refused`.

**Cause.** An outcome that wrote nothing and answers a request's only copy is not stored. A look-up refuses what it does not find.

**Fix.** The id that HTTP shows for such an outcome has a reserved epoch, and every client answers its look-up with `expired`. Storing those outcomes
would add a log entry to every read. The Java client shows an id only with `Unknown`.

**Tests.** `ClientProtocolTest.lookUpOfADeliveredResultThatIsNotStoredIsExpired`, `EventRoutesTest.idOfAnOutcomeThatIsNotStoredSaysSo`. The tester's script passes.
