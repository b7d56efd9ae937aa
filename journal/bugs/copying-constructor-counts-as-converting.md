# An older client whose constructor only copies is rejected

**Found by** an independent tester, as a regression of [another fix](two-idempotent-constructors-both-apply.md), after a deployment added `strip()`.

**Cause.** `ConversionAnalysis` knows only some forms of copies, defaults and validation.

**Open.** No fix was attempted yet.

**Test.** `ClientCopiesTest.olderClientThatCopiesByAStreamGetsANormalization`, an expected failure.
