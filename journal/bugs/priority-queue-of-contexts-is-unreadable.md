# A Java client could not read a `PriorityQueue` of contexts

**Found by** a review of [the fix for sorted sets](sorted-contexts-in-result-lose-elements.md). The event committed, and the client threw `UnreadableResultException`.

**Cause.** The client rebuilt the heap by comparing placeholders, which have no state.

**Fix.** The node writes such a queue in the order of `poll`, and the client's queue compares by that order.

**Cost.** The node sorts the result. Iteration and the JSON array follow that order instead of the heap's.

**Test.** `ClientValuesTest.priorityQueueOfContextsInResultKeepsItsPollOrder`.
