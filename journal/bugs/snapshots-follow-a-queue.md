# Snapshots outgrow the data

**Found by** an independent tester. A queue of 64 MiB that received 5 MiB/s had snapshots of 112, 280, 546 and 934 MiB, and a restart ran out of memory.

**Cause.** The cursor copied a context in key order at 2 MiB/s, so it followed the tail of the queue. A larger snapshot raised the log's limit, which slowed the next one.

**Fix.** A key range that is empty at any time during a snapshot holds only units that the log has, so the cursor skips it. Every 16 chunks of one context, it records
the gap after the last key with each prefix of its position. One upper key for the context was rejected: it does not bound the first of two queues, or a map keyed by tenant and time.

A start also loaded all snapshots before it replayed any entry. They are from different times, so together they could exceed what the node ever held. Each is now loaded
when the replay reaches its replica's first entry.

**Not changed.** Free log segments are kept, so a directory stays at its largest size. That size is bounded by the log's limit.

**Cost.** A few tree searches for each 16 chunks.

**Tests.** `ReplicatedStoreTest.snapshotDoesNotFollowTheTailsOfQueues`, `SnapshotTest.restartLoadsASnapshotOnlyAfterTheEntriesThatPrecedeItsCheckpoint`.
With the fix, the tester's script ended its 15 minutes with snapshots of 27 to 50 MiB, and the restart kept every message.
