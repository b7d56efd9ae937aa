# A write erased a removed component inside a stored constant

**Found by** an independent tester. `Plan.BASIC` held `Terms(1000, 12)`. A version without `months` rewrote the value, and after the rollback `months` was 0.

**Cause.** The constant's own parts replaced the decoded ones, for which the unknown members were retained.

**Fix.** Such a value is read as a copy.

**Cost.** It is not `==` to the constant, which the removal [makes the operator confirm](changed-constant-loses-identity.md).

**Test.** `StoredConstantContentTest.removedComponentOfAPartSurvivesAWrite`.
