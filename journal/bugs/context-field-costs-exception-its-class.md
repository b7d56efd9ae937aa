# An exception with a context in a field of an interface lost its class

**Found by** an independent tester.

**How it showed.** The client threw a plain `RuntimeException`, which `catch` missed.

**Cause.** `ExceptionCodec` recovered only from a `MalformedDataException` in a field, and the resolver threw another class.

**Fix.** Any failure to decode a field leaves it null, with the reason as a suppressed exception.

**Cost.** None.

**Tests.** `UntypedValueTest.exceptionKeepsItsClassIfAFieldOfAnInterfaceHoldsAContext`.
