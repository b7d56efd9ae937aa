# A dropped subtype left its ownership edges

**Found by** an independent tester. After `--drop` of a record that held a context, the context could not be deleted.

**Cause.** The purge ignored value classes. A field whose type no longer admitted contexts also skipped the edges when it was overwritten.

**Fix.** The purge turns each context inside such an instance into a `Ref`, which has the same length and keeps keys distinct, and removes the edge.
A field that could ever hold contexts keeps removing their edges.

**Cost.** The class's name stays reserved while a field may hold an instance. Freeing it would let a cached final field return the old value.

**No bug.** `clear()` of a `LinkedHashSet` that holds such an instance is rejected, because the set is one unit, which the call reads. Assigning a new set works, also after a deployment removes `final`.

**Test.** `DroppedSubtypeTest`.
