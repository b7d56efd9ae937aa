# A leader's heap grows with every tick of a follower's outage

**Found by** an independent tester, who killed one of three real nodes under 1,000 small writes/s.

**How it showed.** One leader held 14,616 blocks of `EntrySpool` after 120 s, which is 2.4 MB outside every budget. The catch-up read them one at a time, and took 13 s against 5 to 7 s with snapshots. No answer was wrong.

**Cause.** A full entry cache was trimmed to exactly its limit, so each tick evicted a few entries of each shard, and each such slice became a block. The spool's limit counted only the entries' bytes.

**Fix.** An overflow frees an eighth of the cache, so a loop adds blocks once for each 2 MiB of writes. That alone leaves small blocks for a quiet shard beside a busy one.
So the spool of an absent follower also ends in a snapshot beyond 64 blocks and one for each 16 KiB of that snapshot, which keeps its index near 1% of the shard's size.
The entries that follow a transfer are exempt from that count, since a slow transfer would start again for ever. Their bytes are bounded as before.

In one rerun of the tester's case on a busy machine, the two leaders spooled 120 and 243 blocks in all, and the cluster was healthy 5 s after the restart.

docs/limits.md had left the spools out of the disk space, and now lists them with a backup's copies.

**Cost.** A full cache holds 14 to 16 MiB instead of 16, and one tick evicts and spools at least 2 MiB. That tick was not timed.

**Tests.** In `SlowHardwareTest`, `smallWritesForAnAbsentFollowerAreSpooledInLargeBlocks` (382 blocks before, at most 20 now) and `spoolOfManySmallBlocksIsReplacedByASnapshot` (1,500 before, at most 850 now).
