# A write erased a removed component inside a stored constant

**Found by** an independent tester. `Plan.BASIC` held `Terms(1000, 12)`. A version without `months` rewrote the value, and after the rollback `months` was 0.

**Cause.** The constant's own parts replaced the decoded ones, for which the unknown members were retained.

**Fix.** Such a value is read as a copy.

**Cost.** It is not `==` to the constant, which the removal [makes the operator confirm](changed-constant-loses-identity.md).

**Test.** `StoredConstantContentTest.removedComponentOfAPartSurvivesAWrite`.

**The same mistake elsewhere.** Two stored versions of one constant that differed only in a removed field became one object, and a write gave both the last one's value.
The second is now a copy. The test is `twoVersionsOfAConstantKeepTheirRemovedComponents`.
