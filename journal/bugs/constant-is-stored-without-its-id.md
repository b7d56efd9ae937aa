# A record constant was a copy once a deployment added the first `==`

**Found by** an independent tester. `status == Status.FROZEN` was false for a status that the previous version had stored.

**Cause.** A version that could not observe the identity of a class did not store the ids of its constants.

**Failed attempt.** Every version stored and read the ids. Another tester showed that this exposed applications without any `==` to [changes of stored values](changed-constant-changes-stored-values.md),
and pushed a board of 600 by 600 constants over the size limit. It was undone, except in results, where a client may compare by identity.

**Fix.** The deployment that adds the first comparison is refused without `--drop identity`.

**Cost.** That confirmation, and about 10 bytes for each constant in a result.

**Tests.** `ChangedComparisonsTest.firstComparisonOfAStoredConstantNeedsConfirmation` and `StoredConstantContentTest.constantsThatAreNeverComparedByIdentityStoreNoIds`.

**Still open.** After the confirmation, the stored value is a copy. The original test, `constantKeepsItsIdentityBeforeTheFirstComparison`, is expected to fail.
