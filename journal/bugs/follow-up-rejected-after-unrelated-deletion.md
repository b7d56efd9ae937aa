# A valid follow-up becomes a dead letter after an unrelated deletion

Superseded by [A sender always reads its recipients' headers](../recipients-by-incarnation.md).

**Found by** an independent tester, who saw 1,748 such dead letters under load, with no node fault. Their targets were new and had never been deleted.

**Cause.** This is the cost of [an earlier fix](follow-up-without-incarnation-reaches-successor.md). A follow-up that is sent while its target's shard is silent stores no incarnation.
For a context younger than 12 s, `Recipients.isAddressed` then relied on the time of the last deletion, which all ids with the same deletion key share. A retry gives the same result.

Another tester showed that [renewed deadlines](long-follow-up-misses-in-every-try.md) widen those 12 s to 312 s for contexts that a follow-up of over 2^20 steps creates.
That change stays, since without it some follow-ups never take effect.

**Failed attempt.** Each key listed its last eight deleted ids with their own times, in up to 137 bytes. Every deletion rewrote that unit, outside the event's size limit, so by calculation
one event that deletes 150,000 contexts could exceed the largest log entry. Nine deletions still gave the dead letter.

**Fix.** A deletion writes a tombstone for its own id, which counts towards the event's size. It stays while the id is in use again, and otherwise expires into the shared time after 10 minutes,
or after 30 s [if there are many](tombstones-fill-storage.md). A context without a tombstone was therefore created at least that long after its id's last deletion, which proves that an early context is no successor, however late the timer is due.
The first design let a tombstone expire while the successor's creation was prepared and not yet applied, so the expiry also asks the access table. The shared times of formats 2 and 3 keep their meaning.
Expiries were first appended lazily, and seed 413 of `ScenarioTest` compared the replicas in between. They are now appended at once.

**Cost.** Format 4. A deleted id stays in memory and in backups until it expires, and a reused id keeps one more unit. An event that deletes thousands of contexts with very long ids reaches the limit of a log entry at half as many.

**Still open.** Three cases end as dead letters, whose reason now says "may have been created". Each is indistinguishable from a reuse, unless senders wait for silent shards or tombstones never expire:
an id that was reused within the difference of two clocks before the sending, and an unused id that is taken after a tombstone with its hash has expired, which takes no time on a nearly full node.
A tester found the third: a participant that applies a deletion after its outage records that later time. The time of its prepare would be unsafe, since the deletion may commit after the sender.

**Tests.** `SharedDeletionKeyTest.followUpIsDeliveredAfterADeletionWithTheSameKey` was the expected failure, and the three open cases are now. `TombstoneTest` fails if a prepared creation does not delay the expiry,
and `TombstoneSizeTest` if tombstones are not counted.
