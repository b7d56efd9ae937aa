# Two versions of a record's constructor both deduct a discount

**Found by** an independent tester. The client's constructor deducts 10 from 100 upward, and the node's 15 from 80. An argument of 100 arrives as 75.

**Cause.** Each constructor leaves its own output unchanged, so the node takes its change for a normalization, such as a newly added `strip()`. The original argument is gone.

**Fix.** The client reads its constructor's bytecode. Unless that only validates, copies, replaces null, or normalizes white space or letter case, it reports that it may have converted the argument.
The node then accepts no change of a component that the client's class has. A discount can yield 0, which an encoding omits, so such a client also names its omitted components.

**Rejected.** Rejecting every argument that a differing constructor changes would stop older clients after a deployment that adds `strip()`.

**Cost.** An older client whose constructor converts one component is rejected even if the node would only normalize another. Such a record takes up to 10 more bytes for each component with a default value.

**Tests.** `ClientCopiesTest.argumentThatBothConstructorsChangeBelowTheirThresholdsIsRejected` and `argumentThatTheClientHasConvertedIsNotChangedAgain`.
