# A rollback to a version that compares strings with `==` needed no confirmation

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** an independent tester. A version without `==` rewrote one of a string's two locations. After the rollback they were two objects.

**Cause.** Strings [gained ids](scalar-key-loses-identity.md), but `Sharing` did not classify them.

**Fix.** It does, so the deployment needs `--drop identity`.

**Cost.** That confirmation.

**Test.** `ChangedComparisonsTest.firstComparisonOfStringsNeedsConfirmation`. It fails if `Sharing` omits strings.
