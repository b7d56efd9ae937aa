# An older client whose constructor only copies is rejected

Superseded by [the rule for record constructors](../record-constructors.md).

**Found by** an independent tester, as a regression of [another fix](two-idempotent-constructors-both-apply.md), after a deployment added `strip()`.

**Cause.** `ConversionAnalysis` knows only some forms of copies, defaults and validation.

**Fix.** It also accepts `stream().toList()`. The analysis runs in the client, which needs the new client jar.

**Cost.** None.

**Test.** `ClientCopiesTest.olderClientThatCopiesByAStreamGetsANormalization`.

**Still open.** Other forms, such as a loop or a collector, count as conversions, since a wrong exemption would silently convert an argument twice. `olderClientThatCopiesInALoopGetsANormalization` is expected to fail.
