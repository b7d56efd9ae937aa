# A stalled backup ended a majority

**Found by** an independent tester: 36 shards, 70% full, overwrites at 30 MB/s, and a `backup` command that was stopped.

**Cause.** Each shard queued up to 32 MiB of entries for the backup, outside any share of the heap.

**Fix.** The streams of a node share one limit: 1/8 of its storage limit, and half of what is free of it. The stream that gets the next entry is closed.

**Cost.** On a full node with few shards a backup tolerates less lag than the 32 MiB for each: 30 MiB in all with a heap of 512 MiB.

**Tests.** `BackupStreamTest.streamsOfANodeShareOneLimit`, `MixedLoadIT`. Since leaders write the streams to their disks, a stalled command does not reach that limit, and only simulated tests do.
