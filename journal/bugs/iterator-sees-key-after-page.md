# A loop over 16 keys threw after a `put` in its last iteration

**Found by** an independent tester. With 15 keys, or in plain Java, the loop ends normally.

**Cause.** `EntryIterator.hasNext` read the next page after the modification. The JDK's iterators find the next entry beforehand.

**Fix.** The iterator reads a page when it is created, and when it returns the last entry of the previous one.

**Cost.** A loop that stops exactly at the end of a page claims the next page too, and an unused iterator claims the first.

**Test.** `CollectionBehaviorTest.hasNextIgnoresModificationsAtAPageBoundary`.
