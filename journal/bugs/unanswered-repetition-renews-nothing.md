# A key that is retried without an answer runs twice through another client

**Found by** an independent tester, as a lead, and reproduced in the simulator. A client repeated a committed key every two minutes, and all replies were lost. After 19 minutes, another client ran it again.

**Cause.** Only a repetition that was given the outcome renewed it. One that was [expired](unsent-repetition-dates-committed-call.md), had a stale version pin, or found no room for a large result did not.

**Fix.** Every repetition that arrives renews the outcome. A renewal is now a small unit of its own, so it needs no room for a copy of the result.

**Not covered.** Repetitions that never arrive, followed by one through another client. The cluster then sees exactly what it sees when an expired key is used for a new event.

**Test.** `IdempotencyKeyTest.retriesThatAreExpiredStillRenewTheOutcomeForAnotherClient`. The other two cases were found by reading, and have no test.
