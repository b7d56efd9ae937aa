# A rebuild under writes exhausts its leader's heap, or never ends

**Found by** an independent tester, who rebuilt a replica of 240 MB over 100 Mbit/s while clients overwrote 7.7 MB/s, on heaps of 512 MiB. Twice the leader exited with
`OutOfMemoryError`. Once it handed over six times as degraded, and each handover discarded the catch-up.

**Cause.** The leader kept the entries that follow a snapshot in its heap, up to the size of the snapshot. No share of the heap paid for them.

**Fix.** The entry cache keeps its limit, and the leader spools the evicted entries that such a follower needs to temporary files (`EntrySpool`). A follower that is
loading its snapshot accepts 8 MiB of entries at most, so the backlog does not move into its heap instead.

The test showed a second cause. A leader started a snapshot only when the follower rejected exactly the oldest cached position. Under writes on a slow link, that position
advanced while each probe was in flight, so the follower was probed for ever. A rejection of any earlier position now counts too.

**Rejected.** A smaller limit alone restarts the transfer for ever under such writes. Refusing writes at that limit would let one slow follower stall its shard.

**Cost.** During a catch-up, the leader writes each entry twice, and needs disk space of up to the snapshot's size for each such follower.

**Test.** `SlowHardwareTest.entriesThatFollowASnapshotWaitOnTheLeadersDisk` and `followerThatLoadsASnapshotAcceptsABoundedBacklog`.
