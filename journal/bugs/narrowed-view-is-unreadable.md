# A view of another field was unreadable after `SortedMap` became `NavigableMap`

**Found by** an independent tester. Each read was rejected with a `ClassCastException`.

**Cause.** The stored wrapper was adapted to the declared type for a collection, but not for a view.

**Fix.** `CollectionField` adapts both.

**Test.** `NarrowedViewTest`.
