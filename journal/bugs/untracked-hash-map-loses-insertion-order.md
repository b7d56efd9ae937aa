# An untracked hash map lost its insertion order

**Found by** an independent tester. A field declared `HashMap` iterated in one order in the event that filled it, and in another afterwards.

**Cause.** Its entries were stored in the order of their encodings.

**Fix.** Stored state and follow-up events keep the order. Keys and clients' arguments stay sorted, since equal ones need equal bytes. The format is the same.

**Tests.** `ExactReadsTest.untrackedHashCollectionsKeepTheirInsertionOrder`.
