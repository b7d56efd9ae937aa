# A constant in a pending timer was a copy after a deployment added `==`

**Found by** an independent tester. The timer's `Priority.HIGH` was `!= Priority.HIGH`, and `deploy` had asked for no confirmation.

**Cause.** The descriptor recorded how classes are shared only for those in fields.

**Fix.** It also does for the parameters of follow-up targets. Each deployment completes the stored descriptor from the running code, so existing clusters are covered.

**Cost.** A deployment describes the running version too.

**Test.** `ChangedComparisonsTest.firstComparisonOfATimersArgumentNeedsConfirmation`.
