# Kotlin's captured variables and delegates were lost

**Found by** an independent tester.

**How it showed.** An `object : Fare` that captured 9900 committed and read back as 0. A class with `: Fare by base` lost its delegate, and later calls threw `NullPointerException`.

**Cause.** Kotlin keeps both in synthetic fields, which the codecs omit, and marks its anonymous classes static, which passed the test for inner classes.

**Fix.** `HiddenFields` rejects the event that would encode such a field with another value than its default, or construct a context that has one. `check`, `deploy` and the test kit refuse a named class that a field evidently stores. [The decision](../kotlin-hidden-state.md) has the options.

**Cost.** One test of a list for each encoded object, and one `ClassValue` look-up for each created context. Not measured. What was already lost stays 0 or null.

**Tests.** `KotlinClassesTest`.
