# Disks smaller than the log limit stop a cluster that stores 100 KB

**Found by** an independent tester: on three file systems of 60 MiB, about 600 overwrites of one value filled every log. Reads were refused too.

**Cause.** Compaction started at 64 to 96 MiB of log for each loop, whatever the disk's size.

**Fix.** At its start, a loop lowers the 64 MiB to an eighth of its files and its share of the free space, but not below one segment.

**Cost.** More snapshots with under 512 MiB a loop. Space that others take after the start is still a disk fault, and a disk that is already full still needs more space.

**Rejected.** Compacting after a failed preallocation: the snapshot then has no space either.

**Test.** `SmallDiskTest`. The measurement of the real file system was checked only with the tester's script.
