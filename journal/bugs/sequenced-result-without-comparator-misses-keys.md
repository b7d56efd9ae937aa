# A sequenced result without its comparator missed keys silently

**Found by** an independent tester.

**How it showed.** A `TreeMap` with the application's comparator, returned as a `SequencedMap`, answered null for a key that the comparator matches.

**Cause.** `ComparatorlessCopy` was not sequenced, so the codec copied it to a plain linked collection.

**Fix.** It implements `SequencedMap` and `SequencedSet`.

The view from `TreeMap.sequencedKeySet()` hides its comparator, so its copy still compared with `equals`. It gets the comparator of the map from which it came, like `keySet()`.

**Cost.** Such a view cannot be stored if the comparator is the application's.

**Tests.** `UntypedValueTest.sequencedCopyThrowsIfOnlyTheComparatorCouldAnswer` and `sequencedKeySetOfASortedMapKeepsItsComparator`.
