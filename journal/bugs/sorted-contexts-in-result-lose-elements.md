# A sorted set of contexts loses elements on its way to a Java client

**Found by** an independent tester: a `TreeSet` of five contexts that compare by a field arrived with one.

**Cause.** The client rebuilt the set by comparing placeholders, which have no state. Since placeholders throw, the result was unreadable instead.

**Fix.** A sorted set or map whose keys hold contexts keeps the order in which the node wrote it. If it is declared sorted, its comparator uses that order.
Rejecting such results on the node would have broken them for HTTP, where they work.

Another tester found two gaps in that fix. Such a result could not be sent back, since its comparator passed for the application's; it is now encoded as natural order.
And a `HashSet` or `HashMap` still merged keys whose `equals` reads a field of a context. Any result that would lose a key is now unreadable.

**Tests.** `ClientValuesTest.sortedContextsInResultKeepTheirOrder` and `resultWhoseElementsAreEqualWithoutStateIsUnreadable`.

**Elements of an interface type.** A third tester found that a `SortedSet<Entrant>` of records that hold contexts was still sorted again. The client asked the declared
type for contexts, and knows no subtypes. It now looks for them in the encoded keys, which costs one more pass over keys that are not scalars.
The test is `ClientCopiesTest.sortedResultOfAnInterfaceTypeKeepsItsOrder`.
