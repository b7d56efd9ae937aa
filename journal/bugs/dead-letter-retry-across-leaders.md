# `dead-letters retry` reports a failure after it succeeded

**Found by** an independent tester, as a lead from the source, and reproduced in the simulator.

**Cause.** If the leader failed before its result arrived, the next leader ran the command again, and answered "no dead letter".

**Fix.** The event ignores a missing letter, and the command looks the letter up beforehand. So of two operators who resolve one letter at the same instant, both can be told of success.

**Test.** `DeadLetterRetryTest`. `TenureCommandIT` covers the look-up.
