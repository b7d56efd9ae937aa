# A disk of the documented size filled for good

**Found by** an independent tester. Overwrites at 30 MB/s on constant data filled two or three disks within a minute, and a restart did not help.

**Cause.** Compaction reached its full speed only at twice the log's limit, up to nine times the snapshots, and nothing slowed the writers. Segments are never deleted, so the log kept the space that the next snapshot needed.

**Fix.** The log may take half of the disk. Its limit is at most a quarter of that, so compaction is at full speed well before. At the half, a leader refuses writes and a follower takes no entries.
The bound is a share of the disk, and not of the data, because segments that were allocated while the data was small must leave room when it has grown.

**Cost.** On a disk of the documented size, snapshots are written up to three times as often. From 24 times the snapshots and 512 MiB on, nothing changes. A disk that an earlier build has filled still needs more space once.

**Test.** `SmallDiskTest.writersSlowDownBeforeTheDocumentedDiskSizeFills`.
