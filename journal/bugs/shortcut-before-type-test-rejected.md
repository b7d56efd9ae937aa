# A correct shortcut before `equals` rejects its event

**Found by** an independent tester of the stricter `ShortcutAnalysis`. `if (a == b) return true; if (!(b instanceof List)) return false; return a.equals(b);` is rejected for two equal stored `List.of` values. It worked in 0.1.0.

**Cause.** On its way from `==` to `equals`, the analysis stops at a type test, an assignment to a local variable, and any jump but a null test.

**Still open.** No fix has been attempted. The stricter analysis stays, since the earlier one took any following `equals` for a shortcut, and so gave silent wrong results.

**Test.** `EqualsShortcutTest.shortcutBeforeATypeTestIsAccepted`, an expected failure.
