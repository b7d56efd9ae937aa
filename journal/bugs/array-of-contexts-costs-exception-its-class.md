# A client of format 8 lost the class of an exception with an array of contexts

**Found by** an independent tester.

**How it showed.** The client threw a plain `RuntimeException` if a field of type `Object` held an array of contexts.

**Cause.** [The fix for published arrays](array-of-records-cannot-be-published.md) made nodes send that field. No client can decode it, and one of format 8 does not recover from that.

**Fix.** The node sends the reason in place of the field.

**Cost.** One flag in the writer.

**Tests.** `UntypedValueTest.nodeOmitsAnUntypedArrayOfContextsFromAnException`.
