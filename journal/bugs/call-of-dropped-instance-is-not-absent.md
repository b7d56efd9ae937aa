# A call of a dropped instance was not rejected as absent

**Found by** the [model of changing classes](../model-of-changing-classes.md). `findContext` and listings did not show an instance of a dropped class that a field held, or that the purge had not reached.
A call with it as the target or an argument got an `IllegalArgumentException` about a field, and not `ContextNotFoundException`.

**Cause.** A call resolved its contexts like a stored reference, whose read must fail.

**Fix.** Until the method is entered, such an instance is absent.

**Cost.** Two assignments in each run.

**Tests.** `DroppedInstanceTest.callThatNamesAHeldInstanceFindsNoContext`, and `ChangingClassesModelTest`.
