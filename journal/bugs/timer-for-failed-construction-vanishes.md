# A timer for an id whose constructor threw vanished

**Found by** an independent tester. An event caught the exception of `new Account("b", -1)`, and scheduled a timer for that id. A later event created the account, but the timer never ran, and left no dead letter.

**Cause.** The sender reads its recipients before `GraphCompletion` discards the failed instance. It stored the incarnation of a context that never existed, so the timer's target counted as deleted.

**Fix.** An instance whose constructor threw counts as an unused id.

**Cost.** None.

**Test.** `CaughtExceptionTest.timerForAnIdWhoseConstructorThrewReachesALaterContext`.
