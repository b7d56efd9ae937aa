# The test kit rejected a library's value that a node stored

**Found by** an independent tester.

**How it showed.** A field of Guava's `Range` committed on a node, and was rejected in a test.

**Cause.** Subtypes are searched among all classes of a jar, but only among the named classes of a class path.

**Fix.** If a value class comes from a library's jar, its subtypes are searched in that jar.

**Cost.** Such a test parses the headers of that jar's classes.

**Tests.** `BundledLibraryTest.classPathHasTheSubtypesOfALibrarysValueClass`.
