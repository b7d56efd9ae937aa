# A multi-release jar ran its base classes

The fix of the regression is superseded by [`cluster start` never deploys](../start-never-deploys.md).

**Found by** an independent tester. `java -cp` ran other code than the nodes.

**Cause.** `JarReader` skipped `META-INF/versions`.

**Fix.** It selects the entries for Java 25. A stored application keeps its classes until the next deployment.

**Test.** `ApplicationLoaderTest.multiReleaseJarSuppliesTheClassesForJava25`.

**A regression.** The fix changed such a jar's digest. A developer reproduced the effect on real nodes: after an upgrade from 0.1.0, the unchanged `cluster start` deployed its jar over a later `deploy`.
`StartedJars` now prefixes its digests, and compares one without the prefix with the jar's base classes too. A change of only the versioned classes at that first start
cannot be detected, and needs `deploy`. The test is `StartedJarsMigrationTest`.
