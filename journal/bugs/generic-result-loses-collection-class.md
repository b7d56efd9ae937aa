# A collection in a generic result loses its class, or is rejected

**Found by** an independent tester. A `Result<EnumSet<Right>>` held a `TreeSet` in the Java client, which threw `ClassCastException` after the commit. So did an `EnumMap`, an `ArrayDeque` and a descending map.
HTTP passed such an argument as another class too, and `map.values()` in a `Result<T>` rejected its event.

**Cause.** The codec of a type variable records only `List`, `Deque`, `Set` or `Map`. Results and HTTP arguments had no shape, and any other collection was taken for a list.

**Fix.** There, results and HTTP arguments have the shape that the interface does not imply, and a view is copied to a list. A comparator that cannot be sent rejects the event if a type argument of the result is sorted.

**Cost.** A client that predates the fix cannot read such an `EnumSet` or `EnumMap`. Stored state has not changed.

**Tests.** `GenericResultTest`, `EventRoutesTest.containerInATypeArgumentHasItsDeclaredClass`.

**Without the fix.** Two tests of `GenericResultTest` fail if no shape is written, and a third if a view is not copied to a list.
