# A record constant was a copy once a deployment added the first `==`

**Found by** an independent tester. `status == Status.FROZEN` was false for a status that the previous version had stored.

**Cause.** A version that could not observe the identity of a class did not store the ids of its constants.

**Fix.** Every version writes and reads them. **Cost.** About 10 bytes for each stored constant.

**Test.** `ChangedComparisonsTest.constantKeepsItsIdentityBeforeTheFirstComparison`.
