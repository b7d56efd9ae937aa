# Timers with negative delays ran in the order sent

**Found by** an independent tester. A late event scheduled two timers for times that had passed, the later one first, and that one took effect first.

**Cause.** Every delay that was not positive was stored as due time 0.

**Fix.** A negative delay stores its due time, and a stream orders its follow-ups by due time, with the time of sending for those without a delay. Due times before 1970 count as equal.

**Cost.** If the clocks are set back to before its due time, such a timer waits like any other.

**Test.** `FollowUpTest.timersWithNegativeDelaysRunInTheOrderOfTheirDueTimes`.
