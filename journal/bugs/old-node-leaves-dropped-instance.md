# An instance of a dropped class stayed if an old node released it

**Found by** an independent tester, who dropped a class before the finalization, rolled back, and cleared the last reference. The id stayed taken after every later deployment.

**Cause.** The purge was recorded as final while a build that does not [delete a released instance](dropped-instance-is-never-deleted.md) could still run.

**Fix.** Only a purge at active version 9 is final.

**Cost.** Until the finalization and once after it, each deployment repeats the purge of a dropped class that a field may hold.

**Test.** `SchemaDescriptorTest.classPurgeBeforeTheFinalizationIsRepeated`.
