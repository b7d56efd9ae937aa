# `removeIf` of a tracked `LinkedList` removed elements that Java keeps

**Found by** an independent tester. `pages.removeIf(page -> pages.size() > 3)` emptied a list of five.

**Cause.** Every tracked list tested all elements and then compacted itself, as `ArrayList` does. `LinkedList` removes each match before the next test.

**Fix.** A `LinkedList`'s matches are pending removals, which reads of the list skip. Removing through the iterator would have been simpler, but shifts the entries once for each match.
The new test also showed that an `ArrayList` missed a `ConcurrentModificationException` if the predicate shortened it to the iterator's position.

**Failed attempt.** At first every read applied the pending removals. Another tester showed that this made `removeIf` quadratic, and got it refused from 5,000 elements.

**Cost.** None.

**Test.** `CollectionBehaviorTest.predicateOfRemoveIfSeesWhatItSeesInTheJdk` and `predicateThatReadsALinkedListDoesNotShiftItForEachMatch`.
