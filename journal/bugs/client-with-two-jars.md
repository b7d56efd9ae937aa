# A client with two jars misreports outcomes

**Found by** an independent tester. With a result's subtype or an exception in another class path entry than the context class, a committed payment
could not be read, and a rejection arrived as `RuntimeException`.

**Cause.** The client accepted a named class only from the context class's own jar.

**Fix.** It takes any class outside the JDK from that class's loader. Only an authenticated node names classes, and each must fit the declared type.
A class with `@StoredAs` is searched in the jars of the context class and of the declared type.

**Test.** `ChangedMethodsTest.clientFindsClassesInAnotherClassPathEntry`. The tester's script passes.
