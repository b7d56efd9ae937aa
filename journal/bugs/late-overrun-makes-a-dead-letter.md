# A valid follow-up became a dead letter

**Found by** an independent tester. With pauses of 150 ms, 2 of 69 handed-down follow-ups of 1.2 million steps became dead letters, with the false reason that their code ran until its deadline.

**Cause.** A hand-back named only the outbox key. A resent short try ran again, the long try was taken for its duplicate, and its overrun then counted as that of the long try.

**Fix.** Both shards identify a try by its key and its step budget. A late overrun with the same budget is true of the current try too.

**Cost.** Eight bytes in each hand-back of a follow-up.

**Test.** `FollowUpHandDownTest.lateOverrunOfTheShortTryDoesNotEndTheLongTry`.
