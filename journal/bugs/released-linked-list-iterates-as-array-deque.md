# A `LinkedList` that 0.1.0 stored iterated like an `ArrayDeque`

**Found by** a review of the upgrade. In a loop over such a `Queue` field, removing the last element but one threw, which works in Java. Adding or polling committed, where Java throws.

**Cause.** Format 1 does not store a queue's class, and [a queue without one](deque-iteration-ends-early.md) had become an `ArrayDeque`.

**Fix.** `LinkedListMarker` marks each field whose every assignment is `new LinkedList`, and such a field keeps the iterator of a list. If the code also assigns
anything else, the stored class cannot be known.

**Test.** `CollectionBehaviorTest.linkedListOfFormat1IteratesAsALinkedList`.
