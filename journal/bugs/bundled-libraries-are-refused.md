# General-purpose libraries do not load

**Found by** an independent review. One call of Guava or Commons Lang gave up to 1,980 violations.

**Cause.** Every method of every reachable class was checked, and these classes use reflection, I/O and mutable static state somewhere.

**Fix.** Only [reachable methods](../reachable-methods.md) are checked and loaded.

**Test.** `BundledLibraryTest` and `ReachabilityTest`.
