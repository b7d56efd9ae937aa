# A repetition in the last seconds of its key is looked up as refused

**Found by** a reviewer, as a lead about `raiseEpoch`, and reproduced in the simulator. A key committed 2 s before the end of an epoch. It was repeated after 299 s, waited 5 s in its client, and was lost. Its look-up said `refused`.

**Cause.** A call that waits gets the epoch of up to 8 s after its submission, and the retention had no margin for that. A retry that a full submission queue declined also ignored the epoch of its key's first call.

**Fix.** A keyed outcome that is stored or repeated in the last 10 s of an epoch is retained from the next one. A declined retry has the first call's epoch.

**Cost.** One more small unit for a sixth of the keyed outcomes, which last a minute longer.

**Wrong guess:** that `raiseEpoch`, since removed, changed the epoch of an expired retry. `recordUnsentRequest` restored that.

**Tests.** `IdempotencyKeyTest.repetitionInTheLastSecondOfItsKeyIsNotLookedUpAsRefused`, `ClientProtocolTest.retryThatTheSubmissionQueueDeclinesHasTheEpochOfTheFirstCall`.
