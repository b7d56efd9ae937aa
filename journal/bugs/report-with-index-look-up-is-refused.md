# One index look-up limits a report to 500,000 units

**Found by** two independent testers. A report that writes nothing was refused with `LIMIT_EXCEEDED` once it called `findContexts`. A smaller one took access, and delayed writers by 430 ms and not 66.

**Cause.** Snapshots did not cover the table of the indexes, so the read ran as an ordinary event.

**Fix.** They cover it. A read relies on that from version 9 on, since the snapshot of an older node would show later entries.

**Cost.** A large read with a look-up gates all index writes on the value's shard for one drain, since a shard's indexes are one context. An open snapshot also keeps the before-images of entries.

**Test.** `HugeReadTest.readWithAnIndexLookUpMayExceedTheLimitOfAnEvent`.
