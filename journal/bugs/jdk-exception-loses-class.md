# An exception of the JDK loses its class

**Found by** an independent tester: a `TimeoutException` or `ParseException` was reported as `Exception`.

**Cause.** Only five packages of the JDK were sent by name, and no class that computes its message, such as `PatternSyntaxException`.

**Fix.** Every class of the JDK is named, and its string, number and class fields are sent by name, so `ParseException.getErrorOffset` works too.
If a Java client cannot rebuild the message from them, as when a field holds an application's `Class`, it gets the nearest superclass with the right message.

**Test.** `SchemaTest.exceptionOfTheJdkKeepsItsClassAndMessage`. The tester's script passes.
