# A deployment changed the captured value of a stored Kotlin constant

**Found by** an independent tester.

**How it showed.** A stored `val PREMIUM = createFare(20000)`, an `object :` expression, read 25000 after a deployment that changed the argument, and 0 after one that renamed a constant.

**Cause.** Constants were exempt from the check of synthetic fields, so only their id was stored.

**Fix.** The write is rejected, unless the constant is the only one of a class whose constructors have no parameters, such as a Kotlin `object`. A constant that a node has decoded from stored state stays writable there, because a run encodes what it has read.

**Cost.** A set of ids for each class. A constant that an earlier release has stored still follows the deployed code, and a new write of it is rejected only by nodes that have not read it yet.

**Tests.** `KotlinClassesTest.constantWithADelegateIsRejectedUnlessItIsAlreadyStored`.
