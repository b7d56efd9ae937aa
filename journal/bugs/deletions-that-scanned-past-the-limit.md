# Deletions that scanned past the limit of an event

**Found by** a review: an event that deleted 10 million entries was refused with "deadline exceeded", and not for the limit of 500,000 units.

**Cause.** `clear()` and the deletion of a context first read every unit, and counted them only as they deleted them.

**Fix.** Both count while they scan, and end at the limit.

**Cost.** None.

**Test.** `LargeDeletionTest`.

The same review found that [a large commit deposed its leader](large-commit-deposes-its-leader.md).
