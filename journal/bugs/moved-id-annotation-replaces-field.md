# Moving `@Id` to a stored field replaced its values

**Found by** an independent tester. `getEmail()` returned the id.

**Cause.** The descriptor omits the id field, so the change looked like a compatible removal.

**Fix.** `ClassChanges` compares the two versions' id fields. A move in either direction needs confirmation.

**Tests.** `ChangedDeclarationsTest.idAnnotationDoesNotMoveToOrFromAStoredField`.
