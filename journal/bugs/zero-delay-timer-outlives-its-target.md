# A timer without a delay became a dead letter when its target was deleted

**Found by** an independent tester. Delays of -1 ms and 1 ms ended silently, and `Duration.ZERO` did not.

**Cause.** A scheduled call counted as a timer only if its delay was not zero.

**Fix.** Every scheduled call is a timer.

**Cost.** None.

**Test.** `DeletedRecipientTest.timerWithoutADelayEndsWithItsTarget`.
