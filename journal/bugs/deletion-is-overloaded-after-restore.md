# After a plain restore, deleting a member of a large owner was `overloaded` (partly open)

**Found by** an independent tester, as a regression of [another fix](recovery-revives-contexts-in-dropped-values.md). With an owner of 50 MB on another shard, the deletion was refused after 2.5 s instead of rejected with `OwnershipException`.

**Cause.** Any restore counted as a possible recovery, so the deletion fetched the owner's fields to verify the edge.

**Fix.** A restore writes `SystemContexts.RECOVERED_SOURCE_KEY` if its backup has that unit or a `RecoveryMarker`, or has format 1, which records no recoveries. Without the unit, a restore enables no verification.

**Limits.** Where the verification runs, it can still exceed the memory for other shards' state. A cluster that an earlier version restored lacks the unit, and trusts its edges as it did then.

**Tests.** `UnrecoveredMemberTest.rejectionAfterAPlainRestoreDoesNotReadTheOwnersFields` and `staleEdgeInABackupDoesNotPreventTheDeletion`.

**Unmerged fix.** A draft handed such a deletion down to the owner's shard, which needs no fetch. It passed its unit tests, but was not merged in time for an independent test.
