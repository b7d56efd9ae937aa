# A sender always reads its recipients' headers

Supersedes the optional read of [follow-ups.md](follow-ups.md#deleted-recipients), and the fixes that were built on it.

## The problem
A follow-up must not reach a later context with its target's id. The sender stores the target's incarnation, but skipped that read if the shard was silent, and stored its own time.
Five fixes then tried to tell from times whether the id had been reused: a margin, 4,096 shared times of deletion, tombstones, three retentions, and a clock that remembers backward steps.
Each left a case, and four expected failures remained: three valid follow-ups became dead letters, and one reached a successor after the clocks were set back by an hour.

The wrong guess was "a sender must commit while that shard is down". Partition the sender's shard from the target's. "Replace the target, then send" must deliver, and "send, then replace" must not.
Both shards see the same in both histories, so only clocks could separate them. An exact answer and an available sender exclude each other.

| option | verdict |
| --- | --- |
| Compare times, with tombstones | Wrong in the four cases. A deletion writes its id twice, and a reused id keeps a unit for ever |
| Keep tombstones for ever | Unbounded, and still compares two clocks |
| Deliver by id if the shard was silent | Acts on the wrong context, without a report |
| Always make a dead letter of it | Every failover needs an operator |
| **The sender waits, like any reader of that shard** | Exact. A refusal has no effect and can be repeated |

## What it costs
In the simulator (3 nodes, one seed, simulated time), a sender takes 3.5 ms, and 397 ms if its target's leader has just crashed or paused.
While that shard stays unavailable, the sender is refused. Stored follow-ups are still retried. Without a fault, a sender reads what it read before, and a deletion writes one unit fewer; neither was timed.
The refusal said that the shard `receives more prepares than it can answer`, also for one sender. It now says that the shard is silent.

The product lost 475 lines and gained 126. The tests lost 637 and gained 355.

## Old data
A stored recipient without an incarnation accepts only a header of format 1, which no replacement since that format can have. Any other context gives a dead letter, whose retry delivers by id: the operator decides what the data cannot.
So a follow-up of format 1 for an id that was unused, or one of formats 2 to 4 from an outage, now needs that retry.

Each new leader erases the `DELETIONS` table, which also covers restored backups. It can exceed a log entry: with the erasure in one entry, 12,000 long ids failed the election with
`entry has 36228902 bytes, but the limit is 32505856` (`SystemKeyMigrationTest`).

## Constructors that throw
[The first attempt](bugs/timer-for-failed-construction-vanishes.md) looked only at the end of the run, where a constructor's own timer and one from the `catch` block look the same.
The outbox now records the addressed instances at the time of sending. One whose constructor later throws counts as deleted, and one that has already thrown counts as an unused id.

The failed context's own incarnation cannot stand for it: all contexts of one event have the same, so a replacement in the `catch` block got the timer. That bug was not listed. The recipient stores 0 instead.

## Found on the way
- A creation that a shard applies late carries an old time, which the comparison of times assumed to be under 10 s. `SilentRecipientTest` delays one by 11 minutes: the predecessor's timer ends, and a new sender waits for the header.
- A follow-up that reached the time limit on stale state 16 times blamed its code. Its dead letter now says `on stale state, in 16 runs`. Nothing is lost, and a retry starts again.
- A follow-up's result was encoded although nobody receives it, so one over 4 MB made a dead letter. It is now ignored.
- `findContext` is empty directly after `deleteContext`, although the manual said only that a deletion takes effect when the event ends. Finding the context would invite an adoption that rejects the event, so the manual changed.
