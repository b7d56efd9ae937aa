# An appended constant of a sorted key could not be rolled back

**Found by** an independent tester. The older jar was refused even with the printed `--drop`.

**Cause.** A removed last constant counted as reordered.

**Fix.** It is an ordinary removal. The descriptor keeps its ordinal, and another constant takes that only with a confirmation.

**Tests.** `ChangedDeclarationsTest.appendedConstantOfASortedKeyIsRolledBackAndItsPositionIsReusedOnlyOnRequest`.
