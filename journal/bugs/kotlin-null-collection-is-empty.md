# A null collection of Kotlin was returned empty

**Found by** an independent tester.

**How it showed.** `var cabins: List<String>? = null` reached the client as `[]`.

**Cause.** Kotlin omits the assignment of an initial null, so the field was unassigned, which is null only in a null test.

**Fix.** The getter of a nullable Kotlin property returns null while the field is unassigned, also for stored contexts.

**Cost.** One type test for each read of such a property.

**Tests.** `KotlinClassesTest.nullablePropertyIsNullUntilItIsAssigned`.
