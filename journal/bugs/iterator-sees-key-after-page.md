# A loop over 16 keys threw after a `put` in its last iteration

Fixed, and superseded by [the comparison with the JDK](../collections-against-the-jdk.md).

**Found by** an independent tester. With 15 keys, or in plain Java, the loop ends normally.

**Cause.** `EntryIterator.hasNext` read the next page after the modification. The JDK's iterators find the next entry beforehand.

**Unmerged fix.** In a draft, the iterator reads the next page when it returns the last entry of a page, which claims one page more. It passed its unit tests, but was not merged in time for an independent test.

**Test.** `CollectionDifferencesTest.loopMayPutAKeyInItsLastIteration`, expected to fail.
