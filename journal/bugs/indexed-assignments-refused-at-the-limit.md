# At the storage limit, small assignments of many indexed fields are refused (open)

**Found by** an independent tester of the fix that [counts the indexes against the limit](tables-exempt-from-the-storage-limit.md). On full nodes, an event that assigns an `@Indexed int` of five contexts is `storage full`. Three work, and 3c12e536 took any number.

**Cause.** An entry moves to the shard of its new value, which sees only growth. It allows 512 bytes for each event, since it cannot tell a moved entry from a new one.

**Not fixed.** Allowing any growth of the indexes up to 9/8 of the limit let the entries of a common value overshoot that too: 1,193,854 bytes against 1,179,648 in `FullClusterDeploymentTest`.
The exemption that it replaced crashed nodes, so it stays. Left to try: the coordinator, which sees the deleted entries too, marks a plan whose entries only move.

**Test.** `FullClusterDeploymentTest.fullClusterAssignsTheIndexedFieldsOfManyContextsInOneEvent`, expected to fail.
