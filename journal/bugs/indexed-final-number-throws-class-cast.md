# Reading an indexed final number throws `ClassCastException`

**Found by** an independent tester, whose event read an `@Indexed final long` after `findContexts` or `deleteContext`.

**Cause.** The index read every `int` and `long` as a counter, which took the slot from which the code reads a final field as a constant.

**Fix.** The index reads a final number as the code does. It has no cost.

**Test.** `IndexDeploymentTest.eventReadsAFinalIndexedNumberAfterALookUp`.
