# Two versions of a record's constructor both deduct a discount (open)

**Found by** an independent tester. The client's constructor deducts 10 from 100 upward, and the node's 15 from 80. An argument of 100 arrives as 75.

**Cause.** Each constructor leaves its own output unchanged, so the node takes its change for a normalization, such as a newly added `strip()`. The original argument is gone.

**A fix left to try.** Reject every argument that a differing constructor changes. Older clients would then be rejected after a deployment that adds a normalization.

**Test.** `ClientCopiesTest.argumentThatBothConstructorsChangeBelowTheirThresholdsIsRejected` is expected to fail.
