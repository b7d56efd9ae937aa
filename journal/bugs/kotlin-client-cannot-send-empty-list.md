# A client could not send Kotlin's empty list

**Found by** an independent tester.

**How it showed.** `emptyList()` as an argument threw `EmptyList is not a value`.

**Cause.** Only nodes replaced that class, and the codecs accepted only the JDK's collections.

**Fix.** An argument or a result may be any collection of Kotlin's standard library except a map with defaults, since it is copied anyway.

**Cost.** None.

**Tests.** `KotlinClassesTest.emptyCollectionsCanBeArguments`.
