# Removing `Comparable` made stored sets unreadable

**Found by** an independent tester. A `Set` field held a `TreeSet`, and its element class lost `Comparable`.

**Cause.** A stored set keeps its order, and the check did not compare the interface.

**Fix.** The change needs `--drop Class.compareTo`.

**Tests.** `ChangedDeclarationsTest.removedComparableNeedsConfirmation`.
