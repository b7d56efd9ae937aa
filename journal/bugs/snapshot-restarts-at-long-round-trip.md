# A snapshot transfer never ends at a long round trip

**Found by** a developer, who read the transfer's window while pacing the catch-up of a returning node, and confirmed it in the simulator.

**How it showed.** A replica of 12 MiB was rebuilt at a round trip of 75 ms, while clients wrote 5 MiB/s. The leader started 24 transfers in 12 s.

**Cause.** Four chunks of 64 KiB are in flight, so a transfer carries 256 KiB in each round trip, and the log 2 MiB. The leader gives up once the entries after a snapshot outgrow it,
so any write rate between those two started the transfer again for ever. At 25 ms that is 10 to 80 MiB/s for one shard.

**Fix.** A chunk is twice as large as what the log has grown by since the previous one, from 64 to 512 KiB (`SnapshotSender`). The same run needs one transfer.

**Cost.** Under such writes, a chunk occupies the loop up to eight times as long, and a transfer holds 2 MiB instead of 256 KiB.

**Test.** `SlowHardwareTest.snapshotOutrunsTheWritesAtALongRoundTrip`.
