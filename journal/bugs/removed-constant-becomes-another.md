# A removed constant was read as a renumbered one

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** an independent tester. `MEDIUM(2), HIGH(3)` became `HIGH(2)` without confirmation, and every stored `MEDIUM` was `== HIGH`.

**Cause.** The [earlier fix](renumbered-constant-becomes-another.md) accepted a rename if the old name was gone, without requiring a new name. It accepted any move of a part, also from one constant to another.

**Fix.** `ConstantCheck` accepts a new path only within one static field, from a removed field to an added one, or when a part is extracted into an added field or a removed field is inlined.

**Cost.** Moving an element from one static list to another needs `--drop` too. It keeps its identity.

**Test.** `ChangedConstantsTest.contentThatAnotherConstantTakesOverNeedsConfirmation` and `partsCanBeRenamedExtractedAndInlined`.
