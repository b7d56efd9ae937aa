# Follow-ups: order, recipients and scheduling

The optional read and the comparison of times are superseded by [A sender always reads its recipients' headers](recipients-by-incarnation.md).

All figures are single runs on three real nodes of a 32-core machine whose load average was above 40.

## Order
The scheduler started up to 256 units at once, so a follow-up that needed a worker was overtaken. The key's random seed also leaked through `Timer.id`.
One change fixes both: the seed becomes a digest of the seed and the target. The follow-ups from one event to one target are then adjacent, and the scheduler
finds the next by a seek, without decoding anything. The key keeps its 28 bytes, so old timers, ids and dead letters work. An old key orders its whole event.

Ordering everything for one target was rejected: one refused follow-up would block unrelated senders.

The next follow-up starts when its predecessor is in the log, not when that is committed. A remote target then cost a round each:
5,000 to one target drained in 11.3 s, against 1.0 s unordered. A target on the sender's shard took 0.15 s, which showed the way.

| option | verdict |
| --- | --- |
| Run many follow-ups in one transaction | Each needs its own rollback, time and seed, and a created or deleted context ends the batch. Not built |
| Forward the stream by a system event | A second event, and chunks whose order must survive a move of the target. Not built |
| **The sender stores the stream on the target's shard** | That shard is a participant anyway, for the header |

With scattered placement, 5,000 follow-ups to a target on another shard drained in 6.0 to 10.8 s before (8 runs), and in 0.15 to 0.51 s after (12 runs, to any shard).
A timer's id names the sender's shard, and a timer must not overtake, so a stream with a timer stays there. So `sendEvent` is no `scheduleEvent` with a zero delay.
A single follow-up stays too: its sender may validate the header from a standing copy, and then needs no second shard.
A round each remains for those streams, for a target that has moved, and for follow-ups that touch further shards.

## Deleted recipients
A subscription that was deleted and created twice was charged 21 times instead of 7.

| option | verdict |
| --- | --- |
| The deleter removes the timers | They are on the senders' shards, so every deletion needs every shard |
| Compare the times of sending and creation | A few ms of skew drop a valid timer |
| Store the cached incarnation | A stale cache drops a valid timer |
| Look the incarnation up after the commit | Races with the deletion |
| **Guard the header, and store its incarnation** | Exact, but the sender needs the target's shard |

A sender must commit while that shard is down. So the read is optional: on silence the event starts again without it, and the follow-up compares times.
The incarnation holds the creation time and 12 random bits, so it takes no further bytes.

A timer of format 1 has no incarnation, and at first reached any context with its id. Comparing times is wrong twice there: the released sender's clock was unchecked,
and a format 1 incarnation is random, so it passes for a recent time with a probability of the timer's age divided by 142 years. One bit in the header, which costs one byte,
says that a context was created in format 2, and so after every such timer. With a deletion in the id's bucket, the timer becomes a dead letter.
A context that was replaced before the upgrade left no trace, and still gets the timer.

Two failures on the way:
- Seed 468 of the timers scenario lost a delivery, which I traced by reading to a sender with a wrong clock during an outage, to which the target looked newer than the message. Times therefore count only if the hash shard
  has deleted an id in the same one of 4,096 buckets. The seed passes with that.
- The first version restarted events that needed the silent shard anyway, which withdrew their staged plans; a backup test noticed. A context that the run uses is not optional.

The cost falls on fan-outs to contexts that the sender does not otherwise use:

| targets | the sender before | after | drained before | after |
| --- | --- | --- | --- | --- |
| 5,000, first time | 67 ms | 842 ms | 1.0 s | 2.7 s |
| 5,000, again | 33 ms | 171 ms | 0.9 s | 1.8 s |
| 50,000 | 213 ms | 1,366 ms | 3.3 s | 5.3 s |

Storing each follow-up once, after its recipients are read, gained little: a repeated fan-out to 50,000 took its sender 0.64 to 0.79 s before and 0.54 to 1.14 s after, and the first 1.4 to 1.7 s
before and 1.0 to 1.1 s after (two clusters each, load average 20 to 60). The rest is fetching, holding and logging 50,000 headers. Reading them without a guard would lose
a follow-up whose target is replaced between the read and the commit, and a deletion counter for each shard cannot tell which id was deleted. The cost stays.

## Scheduling
- Follow-ups with no delay have due time 0, so 400 jobs kept a timer waiting for 35 s. Giving them a real due time would let a clock jump postpone them. The cursor merges the two
  key ranges instead, by time of sending. The timer was 136 ms late.
- The scan restarted at the first key, and gave up after 4,096 refused ones. A cursor passes each batch once.
- Follow-ups to an unavailable shard held all 256 slots. They are suspended by their stall. Suspending every waiter could starve one that needs a contended unit, so the oldest stays.
- 80 loops shared the CPU, so all met their deadline before their step limit, and were retried for ever. A first try gets a million steps, and the full budget goes to two at a time on a node.
  A timeout there is a dead letter too, since a step can be slow. Time in the workers' queue alone is no timeout.
- Loops from one event to one target fail one after another, because each may depend on the last. That took 2 s each, so 45 of 200 had ended after 90 s. Other events and timers were not delayed.
  A smaller budget after a failure would break the documented limit, and parallel runs gain only the two slots. But a dead letter changes nothing and a run is deterministic, so under the same guards an equal call
  loops too. Up to 256 that follow directly become dead letters in the same event: all 200 had ended after 4.5 s. A run that used the time or its seed proves nothing about the next. Loops with different arguments still take 2 s each.
