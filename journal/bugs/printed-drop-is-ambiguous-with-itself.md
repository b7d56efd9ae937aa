# A printed `--drop` was ambiguous with itself

**Found by** an independent tester. Two classes exchanged their superclasses, and `--drop Interest.rate` was refused.

**Cause.** The name was qualified only for the class that had inherited the field.

**Fix.** A simple name that only one described class has is always qualified.

**Tests.** `ChangedDeclarationsTest.fieldThatTwoClassesStopInheritingIsNotAmbiguous`.
