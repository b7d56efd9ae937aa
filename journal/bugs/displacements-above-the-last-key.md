# Gathered contexts of one class name in 256 never returned

**Found by** an independent tester, with `app.BudgetCounter`.

**Cause.** A displacement's key starts with the class id. One that starts with 0xFF is above `UnitKeys.MAX`, where the scan for returns and the snapshot of a large table ended.
A restore's erasure of such a table would not have ended.

**Fix.** Those scans end at `UnitKeys.STORE_END`. Escaping the key would have needed a new format and a migration.

**Cost.** None.

**Test.** `ProtocolRecordsTest.snapshotHasTheDisplacementsOfEveryClassId`.
