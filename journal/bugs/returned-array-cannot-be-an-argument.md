# A returned array could not be sent back

**Found by** an independent tester.

**How it showed.** A client passed an `Item[]` result to a parameter of type `Object`, and got "cannot be stored as Object".

**Cause.** [The fix for published arrays](array-of-records-cannot-be-published.md) kept the class of an array in results, but arguments did not accept that class.

**Fix.** Such an argument has the same prefix, which nodes of format 8 can read. The bytes of other arguments are unchanged.

**Cost.** One flag in the writer. An array of a JDK class that has no id arrives as an `Object[]`, because a name from a client must not reach a class loader.

**Tests.** `UntypedValueTest.returnedArrayCanBeAnUntypedArgument`.
