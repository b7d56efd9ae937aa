# A burst that is large against the disk still fills it (open)

**Found by** an independent tester of the [log's share of the disk](log-fills-the-documented-disk.md). 120 concurrent writes of 500 KB filled disks of 80 MiB that held 2 MiB of data. With both followers paused for 3 s, a restart did not help. 3c12e536 fails too.

**Cause.** The log counts as full only once its segments are written, and only the heap bounds the entries that are admitted before that. Each checkpoint also writes the unapplied entries again.

**Not fixed, nor tried.** The writes in progress need a share of the disk, reserved with their share of the heap, and compaction must not start again while it can only copy them.

**Test.** `SmallDiskTest.burstThatExceedsHalfOfTheDiskIsRefused`, expected to fail.
