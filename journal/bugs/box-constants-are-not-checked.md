# `deploy` does not check a constant of a box class

**Found by** an independent tester. After a changed or renamed `static final Long`, its stored values were no longer `==` to it.

**Cause.** `StoredConstant` omits boxes. `StaticConstants` also boxes primitive fields, which then count as constants with equal content.

**Open.** No fix was attempted yet.

**Test.** `ChangedComparisonsTest.changedBoxConstantNeedsConfirmation`, an expected failure.
