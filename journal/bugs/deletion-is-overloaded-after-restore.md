# After a plain restore, deleting a member of a large owner was `overloaded`

**Found by** an independent tester, as a regression of [another fix](recovery-revives-contexts-in-dropped-values.md). With an owner of 50 MB on another shard, the deletion was refused after 2.5 s instead of rejected with `OwnershipException`.

**Cause.** Any restore counted as a possible recovery, so the deletion fetched the owner's fields to verify the edge.

**Fix.** A restore writes `SystemContexts.RECOVERED_SOURCE_KEY` if its backup has that unit or a `RecoveryMarker`, or has format 1, which records no recoveries. Without the unit, a restore enables no verification.

**Limits.** A cluster that an earlier version restored lacks the unit, and trusts its edges as it did then.

**Tests.** `UnrecoveredMemberTest.rejectionAfterAPlainRestoreDoesNotReadTheOwnersFields` and `staleEdgeInABackupDoesNotPreventTheDeletion`.

**After a recovery,** the verification still fetched the fields: the cluster made 9 fetches for a list of 50,000 entries, and now makes 4, none of them of the list. The run now announces its scan after it has the owner's header, and its next miss on that shard hands the event down.
A small owner arrives with its header, so nothing moves. A deletion of over 1 MiB stays, since the owner's shard would have to fetch the member instead.
An event moves once, and an exclusive one never, so a second large owner of a member whose first edge is stale is still fetched.
The tests are `rejectionAfterARecoveryDoesNotFetchTheOwnersFields`, which was the expected failure and now looks at the fetched ranges instead of counting them, and `deletionOfALargeMemberStaysOnItsShard`.
