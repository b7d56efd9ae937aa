# `removeIf` of a tracked `LinkedList` removed elements that Java keeps

**Found by** an independent tester. `pages.removeIf(page -> pages.size() > 3)` emptied a list of five.

**Cause.** Every tracked list tested all elements and then compacted itself, as `ArrayList` does. `LinkedList` removes each match before the next test.

**Fix.** A `LinkedList`'s matches are pending removals, which any read of the list applies first. Removing through the iterator would have been simpler, but shifts the entries once for each match.
The new test also showed that an `ArrayList` missed a `ConcurrentModificationException` if the predicate shortened it to the iterator's position.

**Cost.** A predicate that reads the list shifts entries once for each match.

**Test.** `CollectionBehaviorTest.predicateOfRemoveIfSeesWhatItSeesInTheJdk`.
