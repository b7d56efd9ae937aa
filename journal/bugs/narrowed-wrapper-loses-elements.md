# A deployment that narrowed a sorted type merged tied contexts

**Found by** a developer, from the code. After `SortedSet` became `NavigableSet`, a stored `unmodifiableSortedSet` lost one of two contexts that tie.
It also lost its comparator, and became modifiable. Sorted maps did the same.

**Cause.** The stored wrapper lacks the new interface, so decoding added its elements to a new collection in natural order.

**Fix.** The wrapped collection has the interface, and gets the matching wrapper.

**Test.** `NarrowedContainerTest`.
