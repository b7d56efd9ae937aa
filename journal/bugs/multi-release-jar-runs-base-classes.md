# A multi-release jar ran its base classes

**Found by** an independent tester. `java -cp` ran other code than the nodes.

**Cause.** `JarReader` skipped `META-INF/versions`.

**Fix.** It selects the entries for Java 25. A stored application keeps its classes until the next deployment.

**Test.** `ApplicationLoaderTest.multiReleaseJarSuppliesTheClassesForJava25`.
