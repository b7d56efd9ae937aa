# A timer for an id whose constructor threw vanished

Superseded by [A sender always reads its recipients' headers](../recipients-by-incarnation.md).

**Found by** an independent tester. An event caught the exception of `new Account("b", -1)`, and scheduled a timer for that id. A later event created the account, but the timer never ran, and left no dead letter.

**Cause.** The sender reads its recipients before `GraphCompletion` discards the failed instance. It stored the incarnation of a context that never existed, so the timer's target counted as deleted.

**Failed attempt.** Counting such an instance as an unused id fixed this case. Another tester then showed that a timer which the failing constructor had scheduled for itself reached a later context with that id.
That acts on the wrong context, and is the likelier program, so the change was undone. A fix must record, when each timer is sent, whether the constructor has already thrown.

**Tests.** In `CaughtExceptionTest`, `timerForAnIdWhoseConstructorThrewReachesALaterContext` is expected to fail. `timerOfAConstructorThatThrewReachesNoLaterContext` covers the regression.
