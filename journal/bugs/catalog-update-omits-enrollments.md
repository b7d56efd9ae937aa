# A resumed catalog update omitted enrollments, and a removed row went unnoticed

**Found by** two independent testers. An update that was interrupted after admitting its students never enrolled them: 733 of 5,000 enrollments existed, and each later run said that they "may have dropped" the rest.
A row that left `enrollments.csv` gave "The cluster matches the catalog".

**Cause.** The update took "new in this run" for "has changed nothing", and compared only the rows that were present. The test of interruptions deleted `enrollments.csv` first.

**Fix.** The stored fact is the student's version: 0 means that the student has made no request. One event adds an enrollment under that condition, and leaves the version at 0, as the first import does.
An unlisted enrollment of such a student is reported as removed. Those of other students are counted as not compared.

**Cost.** The update needs this version's `registration.jar`. A new row for an existing student who has made no request is applied, and was listed before.

**Tests.** `CatalogUpdaterTest.interruptedUpdateResumes`, now with enrollments, and `removedEnrollmentIsNamed`.
