# Two refusals gave advice that failed in Kotlin

**Found by** an independent tester.

**How it showed.** A `@JvmRecord` key was told to be a record without `equals`, and Kotlin's `reverseOrder()` to be `reverseOrder()`.

**Cause.** The messages assumed Java. Kotlin generates `equals` for every data class, and has a `reverseOrder` of its own.

**Fix.** They name a string, a list or a Java record, and `java.util.Comparator.reverseOrder()`.

**Cost.** None. A data class still cannot be a key.

**Tests.** `KotlinClassesTest.refusalsGiveAdviceThatKotlinCanFollow`.
