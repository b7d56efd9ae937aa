# General-purpose libraries do not load (open)

**Found by** an independent review. One call of Guava or Commons Lang gave up to 1,980 violations.

**Cause.** Every method of every reachable class is checked, and these classes use reflection, I/O and mutable static state somewhere.

**Fix.** None. The refusal now says why and what to do. Checking only reachable methods would still run the classes' static initializers, and was not tried.

**Test.** `BundledLibraryTest`, which is expected to fail.
