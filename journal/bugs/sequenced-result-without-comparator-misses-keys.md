# A sequenced result without its comparator missed keys silently

**Found by** an independent tester.

**How it showed.** A `TreeMap` with the application's comparator, returned as a `SequencedMap`, answered null for a key that the comparator matches.

**Cause.** `ComparatorlessCopy` was not sequenced, so the codec copied it to a plain linked collection.

**Fix.** It implements `SequencedMap` and `SequencedSet`.

**Cost.** None. The view from `TreeMap.sequencedKeySet()` hides its comparator from the node, so its copy still compares with `equals`.

**Tests.** `UntypedValueTest.sequencedCopyThrowsIfOnlyTheComparatorCouldAnswer`.
