# Deletions that scanned past the limit of an event

**Found by** a review: an event that deleted 10 million entries was refused with "deadline exceeded", and not for the limit of 500,000 units.

**Cause.** `clear()` and the deletion of a context first read every unit, and counted them only as they deleted them.

**Fix.** Both count while they scan, and end at the limit.

**Cost.** None.

**Test.** `LargeDeletionTest`.

**Still open.** A commit applies all its writes in one task, since its log entry must be atomic. On a busy machine, 150,000 writes outlasted the election timeout, and the event was lost with its leader and repeated.
`SaturationIssueTest.largeWriteLetsHeartbeatsPass` shows the size of that task.
