# A stored `Range.atLeast` gained an upper bound

**Found by** an independent tester.

**How it showed.** Guava's `Range.atLeast(4)` read back with an upper bound, and `Optional.absent()` was unequal to itself.

**Cause.** The analysis of `==` skips Guava, Commons Lang and Kotlin, so their singletons were stored without an identity.

**Fix.** In those libraries, an immutable object with the content of a constant of its own class is decoded as that constant. The stored bytes are unchanged, so earlier values are read correctly too.

**Cost.** Decoding such an object compares it with those constants. Not measured.

**Tests.** `BundledLibraryTest.storedSingletonsOfGuavaKeepTheirIdentity`.
