# A timer for an unused id vanishes if it was scheduled during an outage

**Found by** an independent tester, from the source, and reproduced in the simulator. A timer for an id that never had a context left no dead letter if the id's shard was silent when it was scheduled.

**Cause.** Such a timer stores no incarnation. `Recipients.checkRecipients` took its absent target for a deleted one, whose timers end.

**Fix.** A timer ends without a dead letter only if it has an incarnation, which proves that its target existed.

**Cost.** A timer that is scheduled while its target's shard is silent becomes a dead letter if the target is then deleted. It already did if the id was also reused.

**Rejected.** Asking the id's deletion bucket: the deletion of another id of the bucket would still drop the timer.

**Test.** `DeletedRecipientTest.timerForAnIdThatStaysUnusedBecomesADeadLetter`.
