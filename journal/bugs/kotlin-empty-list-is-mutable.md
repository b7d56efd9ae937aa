# Kotlin's `emptyList()` was a `MutableList`

**Found by** an independent tester.

**How it showed.** `tags as? MutableList ?: tags.toMutableList()` did not copy, and `add` threw.

**Cause.** Nodes replace Kotlin's empty collections by the JDK's, which can be stored, and Kotlin takes every collection of the JDK for mutable.

**Fix.** Kotlin's type tests take the JDK's three empty constants for read-only.

**Cost.** `Collections.emptyList()` is no `MutableList` either, although it is on a plain JVM, where it cannot be modified.

**Tests.** `BundledLibraryTest.kotlinsEmptyCollectionsAreNotMutable`.
