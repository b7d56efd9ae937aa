# A failover during an overrun's validation made a dead letter of a valid run

**Found by** an independent tester, from the source, and then reproduced in the simulator.

**Cause.** A participant's failover restarted a follow-up whose aborted run was being validated. The event still counted as validating that run, so its next plan, which had finished in time, confirmed the overrun.

**Fix.** Lost access now ends the try like a stale read does, and the follow-up is retried.

**Cost.** None.

**Test.** `StaleTimeLimitTest.accessThatIsLostWhileAnOverrunIsValidatedCausesNoDeadLetter`.
