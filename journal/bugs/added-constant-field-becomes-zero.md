# An added constant field became 0 when it lost `final`

**Found by** an independent tester. Older accounts answered 500 for `final int dailyLimit = 500`, were exported with 0, and answered 0 once the field was variable.

**Cause.** The check exempted a compile-time constant, whose reads are inlined, although older instances do not store it.

**Fix.** Adding such a field needs confirmation. So does making it variable, since an earlier release may have added it, or its value may have changed.

**Tests.** `ChangedDeclarationsTest.constantFieldNeedsConfirmationWhenAddedAndWhenItBecomesVariable`.
