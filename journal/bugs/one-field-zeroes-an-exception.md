# One field that could not be returned zeroed every field of an exception

**Found by** an independent tester. An exception with a count of 7 and a `SortedSet` with a comparator arrived with 0 and null, and no reason.

**Cause.** The node dropped all fields if encoding any of them failed.

**Fix.** It then encodes them one by one, and sends the reason in place of each that fails. That field is null, and a Java client has the reason in `getSuppressed()`.

**Test.** `ClientCopiesTest.exceptionKeepsTheFieldsThatCanBeReturned`.
