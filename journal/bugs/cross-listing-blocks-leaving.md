# A cross-listing kept a student in a department

**Found by** an independent tester. A member of math and physics, enrolled in a math section, could not leave physics once it had cross-listed that section.

**Cause.** `leaveDepartment` asked whether the department lists the section, not whether the enrollment depends on that.

**Fix.** A cross-listing blocks only if no other department of the student lists the section. A lead of the same tester is fixed with it: an empty cart raised the version.

**Cost.** None.

**Tests.** `ImportExportTest.studentLeavesADepartmentWhoseCrossListingAnotherMembershipCovers` and `emptyCartKeepsTheVersion`.
