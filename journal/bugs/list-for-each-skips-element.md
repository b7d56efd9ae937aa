# `forEach` skipped the last element of a list after a removal

**Found by** an independent tester. An action that removed 2 from 1, 2, 3 never saw 3, and the event committed. `ArrayList` throws `ConcurrentModificationException`.

**Cause.** `TrackedList` inherited `Iterable.forEach`, which lacks `ArrayList`'s final check.

**Fix.** It makes that check, unless it stands for a `LinkedList`, which has none.

**Cost.** One comparison for each call.

**Test.** `CollectionBehaviorTest.forEachDetectsModificationsAsInItsClass`.

**Open, not attempted.** `iterator().forEachRemaining` lacks the same check: `CollectionDifferencesTest`.
