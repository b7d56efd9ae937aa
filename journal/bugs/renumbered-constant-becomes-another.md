# Renumbering a static constant made its stored values another constant

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** an independent tester. A deployment changed `HIGH = new Priority(2)` to `MEDIUM = new Priority(2), HIGH = new Priority(3)`. It needed no confirmation, and every stored `HIGH` was `== MEDIUM`.

**Cause.** [`ConstantCheck`](renamed-constant-becomes-another.md) took unique content under another name for a rename, even if the old name still existed.

**Fix.** That needs confirmation unless the old name is gone. Parts of a constant, such as the elements of a static list, are still matched by content, since an insertion shifts their indexes.

**Cost.** Such a deployment needs `--drop`, after which the stored values do become the other constant.

**Test.** `ChangedConstantsTest.renumberedConstantNeedsConfirmation` and `elementOfAConstantListSurvivesAnInsertion`.
