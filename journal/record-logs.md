# Grants, decisions and the commit history are append-only logs

Supersedes the buffer with a probing table of [applying writes in place](apply-and-cache.md).

## Problem
An `opening` event makes about 17 unit writes on each of three replicas. Grants are 2.9 of them, staged plans and decisions 2.7, and the rings for `recover` about 2.
Only recovery, backups and gauges read these, yet each write searched an index, and on the leader saved the previous value.

The profiles here are async-profiler's, at 1 ms: 3 nodes of 3 loops at 20,000 requests/s, on 11 shared cores at a load average of 30 to 75. The clusters were at saturation, refused
some requests, and were not checked. Each is one run of about 55,000 samples. Figures are % of the loops' CPU, and an unchanged item varies by about a tenth.

| | leader | two followers |
| --- | --- | --- |
| rings, in the B+ tree | 2.0 | about 2.2 |
| grants and decisions, in a probing table | 2.4 | 1.6 |

The time was cache misses. A shard's rings are 8,192 slots in 700 KB, which are written in a cycle, so each write found its branch and its leaf cold.

## Design
A write, or a removal, appends a record to the context's buffer, and searches nothing. Once half of the records may be dead, one pass with a temporary table drops those.
A read makes the same pass and sorts the result. Units, keys and log entries are unchanged, so there is no migration.

| option | verdict |
| --- | --- |
| The probing table for the rings too | Still two misses for a write, and an undo. A snapshot would sort 8,192 units for each chunk |
| An array for each ring | Three or four dependent misses with 80 rings, and nothing for grants |
| One record for a batch of a ring's events | A log entry has about 9 events, spread over up to 80 rings |
| One unit for all records of an entry, which the leader later folds into slots | Followers would not compact. But the format changes, and backup, restore, export and `recover` all need the overlay |
| The leader applies these writes only when they commit | No undo either, but a backup's cut and `recover` read uncommitted records |
| An append-only buffer without an index | Chosen |

The others were argued, not built.

| rule | reason |
| --- | --- |
| Records have sequence numbers, and an entry remembers the last | The uncommitted records are a suffix. A rollback truncates it, so there is no undo |
| A deferred writer may not write records, which is asserted | Its writes belong to an earlier entry, and would break that order |
| A snapshot compacts before each chunk, and resumes at a sequence number | See the first failure below |
| A value over 2 KiB has its own array, and much of such memory forces a compaction | A removed grant of 30 MB must not wait for later writes |
| The limit on prepared bytes first tests the buffer's size | The exact size takes a pass, which only a large part near the limit pays |
| The first commit of a term reads all rings | The first read after a write sorts the history, which would happen once for each ring |

## Gain
| step, by itself | share before | after |
| --- | --- | --- |
| the logs (271a2b70) | 8.2, and 0.3 to find the rows | 3.4, of which compaction 1.9 |
| compacting a small log at four times its live size, in one pass fewer (939435ed) | 1.9 | 1.5 |
| comparing keys below 8 bytes in a side array | 1.7 | 1.2, in a run that committed a sixth fewer events |

The whole store fell from 33.7 to 30.9% with the first step.

On a quiet machine of 32 virtual cores: 3 nodes of 10 loops, a closed loop of 3,000 requests for 5 s, loopback, syncs of 0.8 to 1.3 ms, no steal, alternating, unchecked.
The second row has the first two steps and the [cache of freed blocks](row-misses.md), which was 0.6% of the profile.

| | events/s | CPU an event, user + kernel, µs |
| --- | --- | --- |
| 8b89ca37 | 104,100; 105,900; 106,800 | 169 + 40; 176 + 44; 178 + 42 |
| with 271a2b70 to c25ae6e7 | 113,800; 116,100; 119,800 | 160 + 37; 161 + 40; 159 + 38 |

That is 8% less user CPU, where the profile promised 6. The rest is probably cache that other code no longer loses, which was not measured. The hot loop stayed at 97 to 98%.

## Cost
- Full rings take about 1.5 MB on a replica and not 0.7 (calculated). The storage limit counts each buffer beyond its first 128 KiB.
- A compaction of full rings passes over 16,000 records in one task. A snapshot makes such a pass for each of their ten chunks, which is 0.3% of the loops.
- Counting a table's units or bytes takes a pass. So `store_size_bytes` and a shard's size for balancing omit these records.
- The product gained 636 lines and lost 415.

## What failed
- **The first design gave a snapshot a frozen copy of the log.** A backup applies chunks and entries in the order of their production, so a later chunk would have brought back a grant
  that an entry had removed. The comment of an existing test showed this before it was written. `ProtocolRecordsTest` applies both in that order, and fails if only the first chunk compacts.
- **Compacting when the record count doubles** left the buffer of a drained backlog allocated on an idle shard, because its last removals never reached the threshold.
  A removal now counts twice, and a log that shrinks uses the least threshold.
- **Wrong guess:** that a compaction would cost 20 ns a record. It is about 60 on the busy machine, so it is still the largest part.
