# A Kotlin follow-up to a method with a result was rejected

**Found by** an independent tester.

**How it showed.** `sendEvent(ref, Account::addMiles, 500)` failed with `completeFlight$addMiles cannot start an event; declare it public`.

**Cause.** Kotlin refers to a static adapter that discards the result.

**Fix.** Rewriting points the reference at the method if the adapter's code does nothing else. Trusting the adapter's name would have mistaken a local function for the method. A deployment's check of queued follow-ups does go by the name, since it may count too many. Any other generated target gets the message for lambdas.

**Cost.** None at run time.

**Tests.** `KotlinClassesTest.followUpMayDiscardTheResultOfItsMethod`.
