# A Kotlin exception lost its delegate

**Found by** an independent tester.

**How it showed.** For `class BookingException(problem: Coded) : RuntimeException(), Coded by problem`, the client's `getCode()` threw `NullPointerException`.

**Cause.** `ExceptionCodec` omitted synthetic fields.

**Fix.** It sends a delegate like any other field. An exception is no context's state, so the unstable name cannot damage stored data. Refusing the class would also have refused exceptions that never leave an event.

**Cost.** None. If a class and its superclass both delegate, their fields share a name. Only that of the superclass was sent at first; the other is sent under its class's name.

**Tests.** `KotlinClassesTest.exceptionKeepsItsDelegate` and `exceptionAndItsSuperclassKeepTheirDelegates`.
