# An import that 0.1.0 left in its first phase could not resume

**Found by** an independent tester, who killed the importer of 0.1.0 after its first department, upgraded and deployed. Every further import exited with "department 'd0' existed before the import".

**Cause.** The [check for foreign departments](import-keeps-existing-limits.md) relied on a flag that the earlier importer did not set.

**Fix.** The import also adopts and closes a department that has the catalog's name and quota, and no course.

**Cost.** `University.importDepartment` has two more parameters.

**Tests.** `ImportExportTest.importOfTheFirstReleaseResumesFromItsFirstPhase`, which fails without the fix, and `existingDepartmentWithACourseIsNamed`. The tester's case passes.
