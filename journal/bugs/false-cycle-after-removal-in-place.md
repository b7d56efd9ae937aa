# An edge that was removed in place closed a cycle

**Found by** an independent review. Assigning the reverse edge in the same event threw `OwnershipException`.

**Cause.** Changes in place reached the graph only when the event ended.

**Fix.** An assignment that finds a cycle flushes the other contexts and tries again. Its own context is in the middle of the assignment, and cannot be on the path.

**Test.** `IntermediateStateTest.edgeThatIsRemovedInPlaceClosesNoCycle` and `edgeThatRemainsClosesACycle`.
