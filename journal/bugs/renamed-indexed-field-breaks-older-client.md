# Renaming an indexed field breaks a running client

**Found by** two independent testers. After a rename with `@StoredAs`, the client's `findContexts` threw `has no @Indexed field 'email'`.

**Cause.** A look-up matched only the field's current Java name.

**Fix.** It accepts the stored name too. A client whose own name for the field is rejected repeats the look-up with the stored name, which costs it a round trip.

**Test.** `IndexDeploymentTest.olderClientFindsByTheStoredNameOfARenamedField`.
