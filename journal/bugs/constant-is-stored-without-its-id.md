# A record constant was a copy once a deployment added the first `==`

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** an independent tester. `status == Status.FROZEN` was false for a status that the previous version had stored.

**Cause.** A version that could not observe the identity of a class did not store the ids of its constants.

**Failed attempt.** Every version stored and read the ids. Another tester showed that this exposed applications without any `==` to [changes of stored values](changed-constant-changes-stored-values.md),
and pushed a board of 600 by 600 constants over the size limit. It was undone, except in results, where a client may compare by identity.

**Fix.** The deployment that adds the first comparison is refused without `--drop identity`.

**Cost.** That confirmation, and about 10 bytes for each constant in a result.

**Tests.** `ChangedComparisonsTest.firstComparisonOfAStoredConstantNeedsConfirmation` and `StoredConstantContentTest.constantsThatAreNeverComparedByIdentityStoreNoIds`.

**Still open.** After the confirmation, the stored value is a copy. The original test, `constantKeepsItsIdentityBeforeTheFirstComparison`, is expected to fail.

**Second failed attempt.** A value without an id was read as the constant with its content, as a key is. The original test passed, but a stored `new Status("frozen")` became `==` to `Status.FROZEN`.
`instanceThatEqualsAConstantStaysDistinctAfterTheFirstComparison` showed that wrong answer, and the attempt was discarded.

**Why no decoder can fix it.** The first version stores the same bytes for the constant and for an equal instance, and Java gives opposite results for them. So values that are already stored cannot be repaired.
For future values, the writer has to mark each constant. An id is the first attempt. A separate tag would add no bytes, but needs a new storage format, and cannot distinguish constants with equal content. It was not tried.
