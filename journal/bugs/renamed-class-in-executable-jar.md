# A client in an executable jar could not read a renamed class

**Found by** an independent tester.

**How it showed.** In Spring Boot's executable jar, results and messages of a class with `@StoredAs` could not be decoded, so a handler blocked its partition.

**Cause.** `RenamedClasses` read only `file:` locations.

**Fix.** It reads any other location through its `JarURLConnection`.

**Cost.** None.

**Tests.** `RenamedClassesTest`.
