# Follow-ups that never ended far from their targets

**Found by** an independent tester, in three forms.

| trigger | before | after, on real processes |
| --- | --- | --- |
| A timer looks up 30,000 keys of its context, which is then moved | 0 runs in 60 s | 60 runs |
| 16 shards send 1,000 follow-ups a second that append to one list | 3,794 of 13,990 entries 10 s after the load, and refused reads | All 15,000, and every read commits |
| A follow-up rewrites 150,000 entries on another shard | Retried for ever in the release, and later a dead letter | It commits |

**Cause.** A follow-up ran only on the shard of its outbox. There each remote key cost a fetch and a run, a contended unit was held across round trips, and guards counted toward the size of a prepare.

**Fix.** Follow-ups are handed down like requests: for a contended unit, after 8 fetches from the target's shard or 64 from another, and when a prepare is too large.
The outbox unit stays, and the other coordinator deletes it under its guard, so cancellation, order and exactly-once delivery are unchanged.
Moving the unit was rejected, because a timer's id names its shard.

That alone handed down only 5 of 2,000 appends. The queue reported the last conflicting unit of a waiter as contended, which for a list is the new entry, and
later appends had another one. It now reports the first, the tail.

**Cost.** A handed-down follow-up needs a fetch of its outbox unit and a second replication round. Its repetitions do not become dead letters with it.
A follow-up that looks up thousands of keys on several other shards is still slow.

**Test.** `FollowUpHandDownTest`.
