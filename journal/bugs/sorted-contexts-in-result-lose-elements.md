# A sorted set of contexts loses elements on its way to a Java client

**Found by** an independent tester: a `TreeSet` of five contexts that compare by a field arrived with one.

**Cause.** The client rebuilt the set by comparing placeholders, which have no state. Since placeholders throw, the result was unreadable instead.

**Fix.** A sorted set or map whose keys hold contexts keeps the order in which the node wrote it. If it is declared sorted, its comparator uses that order.
Rejecting such results on the node would have broken them for HTTP, where they work.

**Test.** `ClientValuesTest.sortedContextsInResultKeepTheirOrder`.
