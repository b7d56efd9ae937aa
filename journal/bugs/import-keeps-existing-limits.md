# An import kept the limits of contexts that existed before it

**Found by** an independent tester. The first example of the HTTP page creates student `s1` with 18 credits; a catalog that gave `s1` 2 was then imported with exit 0, and not enforced.

**Cause.** The batches skip what exists, so that they can be repeated, and never compared it. A department's name and quota were skipped in the same way.

**Fix.** Admission compares the credit limit. A department must have been created by the import, and a university that other requests have built is refused before anything is written.

**Cost.** A conflict with a student shows only in the fourth phase, since the university cannot read a student that it does not own. The cluster then needs a new data directory.

**Tests.** `ImportExportTest.existingStudentWithAnotherLimitIsNamed`, `existingDepartmentIsNamed` and `universityThatRequestsBuiltIsLeftAlone`.
