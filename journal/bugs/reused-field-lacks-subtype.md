# `--reuse-stored` accepted a field whose stored subtype was gone

**Found by** an independent tester. Reading the field failed.

**Cause.** A class that had left the application with the field was never checked again.

**Fix.** The check of a returning field covers the removed classes that its values can have.

**Tests.** `ChangedDeclarationsTest.reusedFieldNeedsTheSubtypesOfItsStoredValues`.
