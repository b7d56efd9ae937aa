# Undos that repeated a long id

**Found by** an independent tester. One event put 300,000 entries into a context with an id of 850 CJK characters. The leader ran out of memory, and the resend stopped the next.
As a follow-up it did so after every restart.

**Cause.** A leader keeps an undo of each uncommitted write, and each had a copy of the context's id: 765 MB for 5 MB of writes. The limits count an id once, as the log stores it.

**Fix.** Consecutive undos of one context share one copy in each chunk of 16 KiB.

**Cost.** Two bytes and one comparison of ids for each write.

**Test.** `UndoLogTest`.
