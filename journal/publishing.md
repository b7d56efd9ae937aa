# Published messages: storage, order and delivery

## The problem
An event cannot reach the outside. A trial application wrote its own outbox: one list, written in the event, committed 612 and 3,201 of 18,000 requests at 3,000/s. With 64 lists written by follow-ups it kept up, but promised no order.
Required: atomic with the event, at least once, ordered for a key in the serial order of events on any shards, a durable position, no contention, and no cost for applications that do not publish.

## Where a message is stored
| option | why not, or why |
| --- | --- |
| A collection of the publishing context | Free, and moves with it. But two contexts that publish one key have no common order, and a subscriber must find work among all contexts |
| The coordinator's log, merged by timestamp | Free for the publisher. Two events that share only the key are ordered by real time, which needs bounded clock skew, and nothing else in the protocol trusts a clock. One silent shard would stop every subscriber |
| A follow-up to the key's shard | Follow-ups of different events have no order |
| **The key's shard, as a participant** | Chosen. It costs a prepare, and in return atomicity, recovery, backups and moves need no new code |

Real-time order between events that share nothing but a key needs a meeting point before the acknowledgment, so the participant cannot be avoided in general.

The run writes one unguarded unit of an unstored context for each topic and key. The shard numbers the messages when it applies the event. So nothing is read, no plan is stale because of a message, and nothing is stored for a key.

**Sixteen partitions, on shards 0 to 15, for every topic.** With a partition on each of 120 shards, a subscriber would keep 120 polls, and at 20,000/s a batch would hold one message. With 16, an idle subscriber sends 8 requests a second.
The partition ignores the topic, so one key in two topics needs one participant. Strided shards were dropped: a stride of 3 on 3 nodes puts every leader on one node. The price is that each of the 16 sees 1/16 of all messages.

**The id** is the run's time and a digest of its seed. The position cannot be the id: a restored cluster uses positions again, and a subscriber that skips known ids would lose messages. For the same reason a receipt names the last message's id.

## Order without holding the key
The first version held the key exclusively from prepare to commit, like a field. That is correct, but handing down cannot make it fast in the most natural use: a contended context that publishes its own id has two contended units, and only one can be taken last.
In the simulator, at 5,000 events/s for 2 s (`PublisherContentionTest`):

| load | exclusive key | shared by a coordinator |
| --- | --- | --- |
| distinct keys | 0 refused, p99 10 ms | 0 refused, p99 12 ms |
| one key from 500 contexts | 7,074 of 10,000 refused | 3,761 refused |
| a contended context, with two keys on other shards | 9,361 refused | 0 refused, p50 6 ms, p99 18 ms |

| option | why not |
| --- | --- |
| No lock, in the order of the grants | A later event can get its grant first and then wait elsewhere |
| No lock, in the order of the commit notices | Notices of different coordinators race |
| Lamport clocks on every message | Misses a chain that passes through a client, and every application would pay |
| A number taken in a second round, after all other access | Holds the contended context for a round trip |
| Move the contended context to the key's shard | Fails with two keys, and depends on the placement controller |

Chosen (`PublicationOrder`): one coordinator already decides its events in a total order, so its attempts share the key, and the participant applies their notices in that order.
- The sharing needs no new access mode. The participant turns the claim into a write under the coordinator's prefix and two range reads around it.
- The term is part of the prefix, so that a new leader's events wait for what its predecessor may have acknowledged.
- A notice has a stored number, and a message names its unacknowledged predecessor. A stored pointer would have needed renaming in a restore.
- Two staged plans with one key could both be recovered, after one was acknowledged, in either order. So the second is not staged.

Shards that publish one key still took turns.

**Tried and dropped: handing down to the key's shard.** A wait on a key marked it like a contended unit, and it became the anchor if nothing else was marked.

| marks come from | one key from 500 contexts | the contended context |
| --- | --- | --- |
| waits of the key's own shard | 0 refused, p99 186 ms | 0 refused, p99 21 ms |
| every wait | 0 refused, p99 14 ms | 7,132 refused |

The second passed 500 seeds, but trades one collapse for a more likely one. The probable cause: the key is marked first, so its events are handed to its shard, and their senders never learn that the context is contended too.
The next step is for that shard to tell the senders when such an event waits for another context. The first row is a smaller step, with no refusal in either load.

**Built later (c8b32211): the key as an anchor of last resort.** Every wait marks it, but any marked unit comes first. An event that was handed to the key's shard, and waits for a contended unit, returns to its sender with that mark.

| load | before | after |
| --- | --- | --- |
| one key from 500 contexts | 3,538 refused | 0 refused, p50 7 ms, p99 50 ms |
| the contended context | 0 refused, p99 16 ms | 0 refused, p99 12 ms |
| two contended contexts on two shards, with one key | 7,035 refused | 2,113 refused |

The last row needs both contexts on one shard. A wait for a key does not gather them.

## Delivery
- **Leases on batches, not assigned partitions.** Any subscriber polls any partition, waiters are served in order of arrival, and the position alone decides what is sent. There is no membership and no rebalancing. The lease is stored, in the entry that the batch waits for anyway, so a failover does not give a batch to two subscribers.
- **Requests bypass admission.** A long poll as an event would occupy a window's slot and look like a late acknowledgment to the client's limiter. Each request can be repeated, so it needs no outcome.
- **HTTP waits without a lease, and then leases what is ready.** Leasing 16 partitions and answering with the first would strand the other leases.
- **A handler that throws blocks its partition.** A dead-letter queue would break the order, and the handler can catch what it wants to skip.

## At the bound
Dropping the oldest messages is a loss, and pausing only the subscriber frees nothing. So a full backlog refuses publishers, by name. A topic with no subscription cannot do that, or a forgotten `publish` would stop the application.
Dropping its messages at once would surprise whoever starts the subscriber second. It retains 16 MiB, and counts what it discards.

## Values
A value is encoded like a result. Storing JSON beside it would survive the removal of its class, but doubles the bytes and puts Jackson's annotations into the runtime. An undecodable message is delivered with an error, and never skipped.

## Checks
`MessageWorkload` treats the first deliveries of a key as one more list of the list-append checker. So the existing cycle search checks the order against every dependency and against real time.
1,000 fresh seeds pass. `MessageBackupTest` restores backups that were taken under load and faults.

The workload found one bug, in 1 of 300 seeds: a new leader announced each recovered decision as it read it, in key order, so one could be sent before its predecessor was known. It now reads them all first.
Without the wait for a predecessor, 49 of 250 seeds fail. 500 seeds did *not* notice the removal of the term from the prefix, of the rule for two staged plans, or of the number of a recovered plan. `PublicationOrderTest` has a script for each, which fails without its rule.

## Measurements
`scripts/benchmark features messages` on three nodes of a busy, shared machine, one run each, so only the ratios count. The median time from the call until a subscriber has every message, with an exclusive key:

| messages of one event | Java | HTTP, leasing the first ready partition | HTTP, probing all again |
| --- | --- | --- | --- |
| 100 | 15 ms | 42 ms | 32 ms |
| 1,000 | 25 to 31 ms | 58 ms | 60 ms |

A write alone took 2 ms in Java and 3 to 4 ms over HTTP. The HTTP time includes the acknowledgment, and a check of the application's version. A poll that also acknowledges the previous one would save a request.
A publish in every event at 20,000/s has not been measured.
