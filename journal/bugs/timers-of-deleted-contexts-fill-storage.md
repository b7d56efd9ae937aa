# Timers of deleted contexts filled the storage

**Found by** an independent tester. Each cart set a timer of 30 days and was deleted. After 378,000 carts none existed, and writes were refused as `storage full`.

**Cause.** A timer was dropped only when it was due.

**Fix.** A leader [sweeps its timers](../sweeping-timers.md). The same load then passed 600,000 carts without a refusal.

**Cost.** A shard with over 64 KiB of timers reads the headers of 128 targets a second, and more while that frees storage or a node is nearly full.

**Test.** `DeletedRecipientTest.timersOfDeletedContextsFreeTheirStorageBeforeTheyAreDue`.
