# Renaming an indexed field breaks a running client

**Found by** two independent testers. After a rename with `@StoredAs`, the client's `findContexts` threw `has no @Indexed field 'email'`.

**Cause.** A look-up matched only the field's current Java name.

**Fix.** It accepts the stored name too, at no cost.

**Test.** `IndexDeploymentTest.olderClientFindsByTheStoredNameOfARenamedField`.
