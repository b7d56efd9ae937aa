# A failover during an overrun's validation made a dead letter of a valid run

**Found by** an independent tester, from the source, and then reproduced in the simulator.

**Cause.** A participant's failover restarted a follow-up whose aborted run was being validated. The event still counted as validating that run, so its next plan, which had finished in time, confirmed the overrun.

**Fix.** Any restart during that validation now ends the try, and the follow-up is retried. Such a try does not count among the 16 stale ones, since nothing corrected its cache.

**Failed attempt.** The first fix covered only lost access. An independent tester then made 4 dead letters of 4 by pausing a participant for 1 s, which restarts the event to drop its optional reads.

**Cost.** None.

**Tests.** `StaleTimeLimitTest.accessThatIsLostWhileAnOverrunIsValidatedCausesNoDeadLetter` and `shardThatIsSilentWhileAnOverrunIsValidatedCausesNoDeadLetter`.
