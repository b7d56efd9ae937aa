# `==` of a stored list was silently false before any call of `equals`

**Found by** a developer, who reproduced a lead. `tags == DEFAULT && name.equals(other)` was false for a field that was assigned `DEFAULT`, and the event was not [rejected](../remaining-differences.md).

**Cause.** Any following `equals` made the comparison count as a shortcut.

**Fix.** `ShortcutAnalysis` requires the same operands and the same continuation, with only null tests of the operands in between.

**Cost.** A shortcut with another test in between rejects its event for equal, distinct unmodifiable collections.

**Test.** `EqualsShortcutTest`.
