# A stored array lost its class

**Found by** an independent tester. A `String[]` in a field declared `Object[]` was an `Object[]` in later events.

**Cause.** Only the elements were stored.

**Fix.** An array of a subtype is stored with 7 more bytes that name its class, if that is a built-in value class or the application's.

**Test.** `CollectionBehaviorTest.storedArrayKeepsItsClass`.

**Open.** An array of another JDK class, such as `Number[]`, still loses its class. `StoredValueTest` is expected to fail for it.
