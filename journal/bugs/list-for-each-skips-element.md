# `forEach` skipped the last element of a list after a removal

Fixed, and superseded by [the comparison with the JDK](../collections-against-the-jdk.md).

**Found by** an independent tester. An action that removed 2 from 1, 2, 3 never saw 3, and the event committed. `ArrayList` throws `ConcurrentModificationException`.

**Cause.** `TrackedList` inherited `Iterable.forEach`, which lacks `ArrayList`'s final check.

**Unmerged fix.** In a draft, `forEach` makes that check, unless the list stands for a `LinkedList`. It passed its unit tests, but was not merged in time for an independent test.

**Test.** `CollectionDifferencesTest.forEachDetectsARemoval` and `forEachRemainingDetectsARemoval`, expected to fail.
