# A deployment switches uniqueness off

**Found by** three independent testers. Dropping an unrelated field of the same name, widening the indexed `int`, or removing a subclass let duplicates commit: 707 in a minute.
`deploy` then failed on one of them at a time, and look-ups answered 400 until all were corrected. A timer that looked a value up meanwhile became a dead letter.

**Cause.** Each of those changes started an empty epoch, and the unique check read that epoch without asking whether it was complete.

**Fix.** `IndexEpochs` keeps an index whenever each remaining context has the same entry, also if the field becomes unique or moves to a superclass. A look-up or a unique check on an incomplete index refuses the event with `ABORTED`, and a follow-up is tried again.
A build adds duplicates too, lists them all, and lets the index serve, since events could otherwise not correct them. See [the design](../index-states.md).

**Cost.** A look-up and a unique check guard one more unit, on a shard that they need anyway. Events that set a value of a new unique index are refused during its build.
Until version 9 is finalized, a removed subclass, a moved field and a new `unique` still start a new epoch, with those refusals.

**Tests.** `IndexDeploymentTest`: the two `indexSurvives...`, `newUniqueIndexRefusesValues...`, `indexThatBecomesUnique...` and `timerThatMeetsAnIncompleteIndexWaitsForIt`.
