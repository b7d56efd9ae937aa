# `Class.isInstance` disagreed with `instanceof`

**Found by** an independent tester. `Iterable.class.isInstance` was true for an unassigned field, and `ArrayList.class.isInstance` false for a tracked list.

**Cause.** `CollectionRewriter` covered only `instanceof`, casts and `getClass`.

**Fix.** `Class.isInstance` uses the hook of `instanceof`. `Class.cast` of a tracked collection to its plain class rejects the event, as a cast does.

**Cost.** One static call for each.

**Tests.** `CollectionBehaviorTest.isInstanceTestsThePlainClass` and `classCastOfATrackedListIsRejected`.
