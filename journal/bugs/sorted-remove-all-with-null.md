# `removeAll` of a tracked sorted set threw for a list with null

**Found by** a developer, who reproduced a lead. Java throws only if the list is smaller than the set.

**Cause.** The set always looked up each element of the list.

**Fix.** With a null element, the sizes decide as in `AbstractSet`.

**Cost.** Such a call reads the set's size.

**Test.** `CollectionBehaviorTest.removeAllOfASortedSetComparesOnlyTheElementsOfASmallerCollection`.
