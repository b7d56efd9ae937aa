# A stored array lost its class

**Found by** an independent tester. A `String[]` in a field declared `Object[]` was an `Object[]` in later events.

**Cause.** Only the elements were stored.

**Fix.** An array of a subtype is stored with 7 more bytes that name its class, if that is a built-in value class or the application's.
That first fix missed the JDK's other classes, such as `Number[]`. Those are stored with their name, which a node resolves only in stored state and only among the JDK's classes.
A field declared `Object`, which refused such arrays, stores them in the same way.

**Test.** `CollectionBehaviorTest.storedArrayKeepsItsClass` and `storedArrayOfAJdkClassKeepsItsClass`, and `StoredValueTest`.
