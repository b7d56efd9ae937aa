# Replacing a field in two steps zeroed a timer's argument

**Found by** an independent tester. One version added `cents` to a subtype of a timer's parameter, and the next removed `dollars`. The timer refunded 0.

**Cause.** Each deployment was compared only with the previous one, except for the classes that a parameter declares.

**Fix.** `QueuedValues` keeps every version of those subtypes, and compares each with the new one.

**Tests.** `QueuedValuesTest.fieldOfASubtypeInATimerIsNotReplacedInTwoSteps`.
