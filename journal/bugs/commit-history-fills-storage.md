# The commit history filled the storage of a cluster without data

**Found by** an independent tester. With 48 shards and under 1 MiB of data, 26,000 events over 12 accounts each used 270 of 240 MiB. With 96 shards, nodes exited.

**Cause.** Each replica kept 8,192 summaries of up to 512 bytes for a forced recovery, whatever the heap and the number of replicas.

**Fix.** The histories of a node may use 1/16 of its storage limit, in equal parts for its replicas and their rings. A ring deletes its oldest events beyond that, and a coordinator names only as many contexts as fit a quarter of a ring.
A new leader trims a history of over twice its part, which repairs a cluster that is already full. The keys and values are as before, and the audit already allowed for overwritten events.

With 300 shards the storage then stayed at 1 MiB, but the heap at 130 of 160. Each replica retained three buffers of up to 128 KiB for such records, which nothing counted. Their size follows the replica's part of the limit too.

**Cost.** With many shards on small nodes, a forced recovery names fewer of the partial events, and only counts the others. A ring keeps its last event in any case, so about 50 bytes times twice the shard count remain for each replica.
A ring at its limit logs a deletion with each event. With the default shard count and 512 MiB for a loop, that takes summaries of over 300 bytes.

**Measured.** The tester's load uses 16 MiB after 302,709 events.

**Tests.** `ManyShardsMemoryTest.commitHistoryIsASmallShareOfTheStorage` and `commitHistoryShrinksAfterARestartWithLessMemory`, `ProtocolRecordsTest.replicasOfANodeShareTheMemoryForRemovedRecords`.
