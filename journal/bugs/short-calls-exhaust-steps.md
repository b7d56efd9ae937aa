# A short follow-up exceeded the step limit

**Found by** an independent tester. One pass of `startsWith` over 48,000 characters became a dead letter. A private recursive helper also counted as nested calls of contexts.

**Cause.** Each call was charged for its whole receiver, also `substring`, `addAll`, `remove` and `arraycopy`.

**Fix.** Calls that may take far less than linear time are `bounded`: only a run on the event loop pays for their operands, and a worker polls
its deadline. An endless loop of them therefore ends by time, and later than before. Private methods are not in the call chain.

**Test.** `StepLimitTest.shortCallOnALargeOperandDoesNotExhaustTheSteps` and `privateHelperRecursesBeyondTheLimitOfNestedCalls`.
