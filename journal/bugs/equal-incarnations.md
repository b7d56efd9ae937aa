# Successive contexts with one id had the same incarnation

**Found by** independent testers. A deleted context's timer ran on its successor in 3 of 19,080 rounds. With a clock offset, a cache served the predecessor's final field.

**Cause.** An incarnation was the event's time and 12 random bits, and a chain of follow-ups can share one time.

**Fix.** All 64 bits depend on the event's random seed. Nothing reads the time from an incarnation, so the format is unchanged.

**Cost.** None.

**Test.** `StaleCacheTest.timerDoesNotReachASuccessorWithTheSameTimeAndLowSeedBits`.
