# Reading a sorted set dropped a member

**Found by** an independent tester. Two contexts in a `TreeSet` came to compare as equal, and a read stored the set without one.

**Cause.** Decoding added the elements one by one. A later check rejected the read instead, which left the field unreadable.

**Fix.** If stored contexts tie, `TiedKeys` rebuilds the set or map with all of them. Keeping the stored order without comparing would
match Java even where the order is stale, but would break look-ups after a deployment that changes `compareTo`, so decoding still sorts.

**Test.** `CollectionBehaviorTest.sortedContextsSurviveATie`.
