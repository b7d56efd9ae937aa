# What the manual leaves out

**Problem.** Each bug fix had added a sentence to the manual. Rules that every user needs stood beside thresholds and beside cases that arose once, in a test.
The section on follow-ups, for example, took ten paragraphs, and defined a dead letter two paragraphs after it had used the term.

**Options.** Deleting those sentences loses the only prose description of some rules. An appendix keeps the manual's size, and has to be maintained.
So the manual keeps what changes a user's code or an operator's next step. Thresholds are named constants in the code, a refusal's message names its rule,
and tests assert the corner cases.

**Cost.** The manual no longer predicts every corner case. Below are the passages as they stood before they were shortened, at stored format 5. They are not maintained.

## Follow-ups

A *follow-up* is a separate event that calls a public method of any context, owned or not. It is saved
atomically with the event that sends it and takes effect exactly once, across failovers. The follow-ups from
one event to one target take effect in the order of their due times (in microseconds), and then in the order sent, so they
run one at a time. If none of them is a timer, they run on the target's shard, where none waits for the last to be replicated. All others run concurrently, and the [simulator](../docs/testing.md) reorders them.

A timer starts at its due time, and its `getTime()` is no earlier. With a negative delay it is due at once, so a
late fixed-rate timer catches up. Each shard starts its overdue work in order of due time.

A `Timer` is a value that a field can store. If `cancelTimer` returns true and the event commits, the
timer's event never takes effect.

Deleting a context ends the timers addressed to it. Its other pending follow-ups become dead letters, and
so do those that have it as an argument. None reaches a new context with the same id, even when retried. A follow-up for an
id that is unused when it is sent reaches the context that has the id when it runs.

The sender therefore reads whether each target and context argument exists. It waits through a failover of their shards, and is refused while one is unavailable.
A context whose constructor throws counts as deleted for the follow-ups that were sent before the exception, and its id as unused for later ones.

A follow-up's method takes up to five arguments, and its result is ignored. Clients can call it too, unless it is marked `@Internal`. A method and
its overrides must all have that annotation, or none. Import `dev.tenure.Timer` by name if you import `java.util.*`.

A follow-up that is rejected or exceeds a limit changes nothing and becomes a *dead letter*, which stays
until an operator resolves it. One that is refused for another reason, such as an unavailable shard,
contention or a heap that other work has filled, is retried until it completes, and only the later ones from its sender to its target wait for it. Each such refusal increments the node's
`outbox.refused_events` counter, and the shard's leader logs a warning with the target and the reason,
at most once in 10 s.

A node runs at most two follow-ups of over a million steps at once, so loops leave CPU for other events. One that waits for an unavailable shard is refused and retried, so that another can run.
When one exceeds the step limit, the equal calls that directly follow it from its sender become dead letters without running, unless it used the time, randomness or a timer.

## Static initializers

Static initializers run once on each node, when it loads the application. Where they use each other, the node
starts with a class from which no field is read before its assignment, and otherwise with a context class.

The [bounds on library calls](../docs/limits.md#running-application-code) do not apply to static initializers. A method that their checks would
push over the JVM's 64 KiB of bytecode runs on a worker without them; split it to restore them.

## Identity of values

An object that is read from a field is the object that was stored, for `==` and for an inherited
`equals`. An immutable one can be in any number of fields, of any contexts, and a static constant is
read as that constant for as long as later versions keep its name and content. The event that first shares an
object also writes the location that it came from. Records, the JDK's value classes, and classes that override `equals` have this cost only
if the application can compare them with `==`. One `==` of two operands that are declared `Object` can compare them all.
Boxes, strings, `Ref`s, constant empty arrays and the keys of tracked collections keep their identity too. That takes 5 bytes for a shared value or a computed string, and a second copy of a key.
After an upgrade or a confirmed deployment, a class can have [lost its identity](../docs/changing-classes.md#lost-identity). Then `==` on two of its instances with equal content rejects the event.

A client's arguments and results are copies, but a constant that its own class declares arrives as that constant.
In a follow-up's arguments, constants and objects without a mutable part keep their identity, and the rest is copied.

A record's constructor does not run again when the record is read, returned or sent in a follow-up.
It supplies only a component that it assigns and that the stored value lacks.

## Unassigned collection fields

- **An unassigned field** is null in a test, such as `items == null`, `Objects.equals(items, null)` or `case null`. If the application has such a test
  for the field, it is null for `Optional.map` too. Assigning it to another such field makes that one unassigned.
  Any other field, a map's value and a list's element store it as null. Any other use gets an empty collection.

## Collections of contexts, and views

A hash set or map keeps contexts that become equal after they were added. A look-up finds the entry of the given context, or else that of an equal one.
Each event that reads a `PriorityQueue` of contexts orders it by their present state.

As in the JDK's specification, the class of a view or wrapper is unspecified, and may differ in a later event.

## Results and exceptions

Arguments and results are copied, so a method can return a tracked collection. The copy of a
collection is modifiable, and has the same order; a `PriorityQueue` of contexts is returned in the order of `poll`.
A sorted set or map keeps the JDK's natural, reversed, case-insensitive and null-accepting orders, unless its keys can hold contexts.
With any other comparator, a result that is declared `Map` or `Set` is a copy in the same order that finds its keys by `equals`.
Where a `Queue` is declared, `asLifoQueue` and `DelayQueue` are refused. A public method that takes or returns something
other than values, such as a lambda, can be called by other contexts but not by clients, and HTTP
reports it as missing. These cannot be returned either:

| result | return instead |
| --- | --- |
| `Map.Entry` | a record |
| a sorted set or map that cannot keep its comparator, if the result is declared sorted; a `PriorityQueue`, unless it is declared and in natural order | a list, such as `List.copyOf(map.values())` |

A context in a result reaches a Java client as a [placeholder](../docs/client.md#placeholders) whose getters throw, and which is only good as an
argument of another event. Return a `Ref` or a record instead.

A rejected event gives the client an exception of the class that was thrown, with its message and
those of its fields that the application declares with value types. A field whose value cannot be returned is `null`, and `getSuppressed()` has the reason.
The causes and the application's [stack frames](../docs/diagnostics.md#stack-traces)
come with it. A class that the client does not have arrives as its nearest superclass.
If an override of `getMessage` needs a context or the cause, the client gets a subclass with the node's message. Such a class must not be final or sealed, nor the method final: `deploy` refuses it, and one that the cluster already has arrives as its nearest superclass that can have the message.

## Changes that need confirmation

| change | effect once it is confirmed |
| --- | --- |
| remove an enum constant, or a subtype that cannot hold contexts | an event that reads such a value fails, until it is added again |
| remove a subtype that can hold contexts | its instances lose their ownership edges, and an event that reads one fails. The name stays reserved while a field can hold one |
| remove a field of which another one may be a [view](../docs/values.md#tracked-collections); name the view | nothing is erased. An event that reads such a view fails, until the view is assigned or the field is added again |
| remove a method that the application schedules or sends, or change its parameters | its pending timers and follow-up events become dead letters |
| change code that a public method can reach, if two of its parameters have new names or none, unless their types are distinct and unchanged; pass `--drop parameter-order` | none: timers and older clients pass their arguments in the former order. To swap such parameters, rename the method |
| add a field with an initial value, such as `boolean isActive = true` | existing instances read `0`, `false` or `null` |
| add a component to a record that is part of a map key or set element | a stored key is found only with `0`, `false` or `null` in that component |
| add or remove a component of any record, if stored state is declared as `Object` or as a type variable | a stored key of that class is no longer found |
| remove, rename or change a static constant whose stored instances the application can compare by identity; add one with the content of a present or former constant, or to a class with lost identity | its class loses its identity. A stored value keeps its content, and is read as the only constant that has that content, if any |
| give the content of a constant that its own class declares to another one, if that class occurs in results | older Java clients read it as their constant with that content |
| give a stored class its first field that is not final | an instance in several locations becomes a copy in each. If it is part of a shared object, an event that reads two of that object's locations is rejected |
| let code compare a stored immutable class with `==`, if the previous version could not; pass `--drop identity` | the class loses its identity |
| declare a field `transient` in a class that is stored or sent; pass `--drop transient` | none: the field is stored, and sent to clients, like any other |
| remove a field of an exception, or of a subtype that only results use | older Java clients read `0`, `false` or `null` |

A collection that is [one unit](../docs/values.md), such as a `LinkedHashSet`, is read by any use, even `clear()`. If it holds
a removed constant or subtype, assign a new collection, after removing `final` if necessary. To keep its other elements, remove such values before deploying.

If dropping a component makes keys equal in a hash map or set that is one unit, it keeps every entry. Looking up such a key throws `IllegalStateException`,
unless you pass the object that iteration returned. Remove all but one with an iterator or `removeIf`. A copy, such as `new HashMap<>(map)`, merges them.

An *initial value* is one that an initializer or a constructor assigns without using a parameter, or
that a method assigns which a constructor can call. Parameters do not count as such in a constructor to
which `this(...)` or `super(...)` passes a value of its own. An empty tracked collection is no initial
value, unless construction uses it, or it has an order of its own, as a `LinkedHashMap` has.

If a name would apply to several classes with the same simple name, the deployment is refused. Start it with the class's
stored name instead, as in `--drop 'com.example.Billing$Account.notes'`. The same holds for a name that applies to a method and a field:
`--drop 'Account.remind()'` names only the method. A cluster that ran several versions on a release with data
format 1 has no record of what they scheduled, so each method that it had at the upgrade counts as one that the application schedules.

`--drop` also erases a field that needs no confirmation, or that an earlier deployment removed. The
command erases after the switch, while the cluster serves, and visits every context that can be
affected. If it is interrupted, the next `deploy` finishes the work. After that, the name of a context
class or of its field can be used again, and starts empty. A record or plain class cannot use a dropped
field's name again, unless `@StoredAs` gives it another stored name. The same holds for a dropped context
class whose instances a remaining field can hold.

## Lost identity

A stored object [keeps its identity](../docs/class-rules.md#identity-and-construction-of-values) only in versions that can
compare its class with `==` or an inherited `equals`. Once one object may be stored as copies, its class has *lost its
identity*, and `==` on two distinct instances with equal content rejects its event. Instances with different content, two
static constants, and a shortcut such as `a == b || a.equals(b)` compare as before.

A class loses its identity through a confirmed change above, or through an upgrade. An upgraded cluster keeps it only
if it was founded with data format 4 and never deployed to. An inherited `equals` cannot reject its event, so it tells the
copies that format 1 stored apart.

A constant is its static field, the indexes of any enclosing parts, and its content. So adding or removing a field that is set in it
changes it, and so does an insertion before it in a constant list. Strings and boxes count too, if the application compares them with `==`.

When no copies remain, for example after assigning the values again, deploy with `--reuse-stored identity`.
It restores `==` for all classes, except those that the same deployment changes.

## The controller

The leader of the metadata group polls 12 nodes per second, or 80 while replicas are moving. After each
pass over all nodes it plans the changes below. The last five are the balancer's, and wait until every
active node answers and every shard has a leader.

| condition | change |
| --- | --- |
| a node is silent, or its disk does not work, for the failure timeout and three polls | it is marked `failed`, and its replicas are rebuilt elsewhere; it becomes `active` when it answers again |
| a node is `draining` | its replicas move, and then it leaves the map |
| a shard has fewer replicas than `--replicas` | one is added |
| replicas share a machine or a zone unnecessarily | one moves |
| a node's replicas exceed 80% of its [storage limit](../docs/limits.md#stored-data) | the largest moves that leaves its destination 5 points emptier than that; above the limit, the largest that fits anywhere |
| loops differ in the number and size of their replicas | a replica moves, if that leaves its destination at most 75% full, or 5 points emptier than its source was |
| loops differ in the number and message rate of the shards that they lead | preferred leaders change; a loop that leads a very hot shard leads no other |
| under `ownership`, a shard exceeds the split threshold and twice the mean size of the others | subtrees of up to 64 KiB move to the smallest shards |

- A node takes part in at most two replica moves at a time. The balancer moves a preferred leader's replica only if no
  other move helps.
- A shard's rate is the median of up to seven samples of 5 s or more, so a burst moves nothing. A
  change must gain more than half an average shard, so noise undoes nothing.
- A loop hands over its other shards within about 3 s once one shard has 2,000 messages per second, and three times as many as the others together.
- A restarted node gets its shards' leadership back after it has been healthy for 10 s. A *hot* shard, one
  with 2,000 messages per second or more, keeps its new leader instead, because a new JVM is too slow for it.
  The balancer then moves that leader's other shards. `move leader` hands a shard over at once in either case.
- A node that stops on SIGTERM hands a hot shard to the replica with the longest uptime.
- A new metadata leader restarts the failure timeout and the rate samples.

## Degraded nodes

A node that runs, but is much slower or harder to reach than the others, is **degraded**. It hands over the shards that it
leads and remains a follower. It stays ready, logs the cause, and fails `bin/tenure status --check`.

| cause | condition | handover after |
| --- | --- | --- |
| its timers fire late | 8 of its last 12 timer ticks are 10 ms late beyond the CPU time of its event loop, and its mean delay is eight times the median node's; or 30 of 200, and four times | 1–1.5 s; up to 10 s if mild |
| packets are lost | both ends of a link see three gaps of 150 ms within 3 s, in answers to pings | 1–1.5 s |
| it is cut off from another node, one way or both | neither end has an answer for 600 ms | 1–1.5 s |
| its peers or clients cannot connect to it | two peers fail to connect, as with a firewall or a wrong `--listen`, or a client that reaches them gets no answer from it for 1.6 s | 2–3 s |

Every node measures its own timers. Under load it pings its replication peers, and any node that is slow to answer, 20 times a second.
The leader of the metadata group compares the results.

- **A node is judged by its worst loop**, and all its loops hand over.
- **A busy node is not degraded.** Nor is one that pauses once, or has a symptom that most nodes share.
- **A cut link is bypassed.** About a second after the cut, its ends exchange events through a third node that reaches both. That also serves a partition
  that only one node bridges. A client or HTTP endpoint does the same after about two seconds. Replication is not relayed, so a replica that is cut off from its leader lags, and its node is not ready.
- **One end of a faulty link hands over**, since only leaders exchange events. It is the end with more faulty links, or else one
  that leads no hot shard.
- **At most a fifth of the nodes**, and at least one, are kept from leading; the worst come first. The others are only reported.
- **A node backs off** for 5 s after its last symptom, and then waits the usual 10 s for its shards. Each relapse within
  10 minutes doubles the backoff, up to 5 minutes. A client complains only about a leader, so that cause recurs after each backoff.
- `--balancer false` does not turn this off, and `move leader` to such a node does not take effect.

A [stalled disk](../docs/replication.md#failure-detection) causes a handover by itself, without the metadata group.

## Forced recovery

[`recover`](../docs/runbook.md#recover-a-shard-that-has-lost-its-majority) starts a new **generation** of a shard, which is
the high 32 bits of its Raft term. The controller records it in the map, and tells every node. A client or node
that has seen it accepts no leader of an earlier generation. A replica that sees it, in the map or in a message from
another replica, discards its data and is rebuilt. A recovery of the metadata group raises the map's version in the same way.

The metadata group continues from the newest map of any node that answers, which can lack later moves and drains. From then on, a node
deletes a replica only when it sees the map drop it. The controller lists any other replica as retiring, so it keeps its data
until its shard has moved to the assigned nodes. A node that the map lacks becomes a member again if it has a replica, and is drained if a recovery has superseded one or if none is newer than the recovered map: any node
that the controller has not polled for three sweeps compares maps with the seeds and the metadata group. Once a node has been drained while down, "newer" refers to the map that removed it. A returning replica that first receives a later assignment from its leader is newer, so its node becomes active.

A node records in its data directory that a drain has removed it, and `drain` waits up to 10 s for that if the node answers. If a recovered map lists such a node, it is draining again.

The leaders of a new generation are *fenced*: they decide the events in their log, but take part in no new one, and
the gauge `recovery_fenced_shards` counts them. Once those events have ended on every shard, `recover` reconciles
the fenced shards with all others, and then lifts the fence.

| state | reconciliation |
| --- | --- |
| copies for [standing access](../docs/protocol.md) | those on a recovered shard, and those of its units, are dropped |
| the application | every shard gets the newest version that any shard stores, with the record of earlier versions' classes. A version from before a restore does not count, and a shard with only part of the backup needs `restore` again first |
| [dropped](../docs/changing-classes.md) context classes and their fields | a recovered shard that has lost their purge erases them again |
| the directory | it leads to one instance of each context that still has one. A shard that lost nothing overrules a recovered one, which discards an instance that was deleted or has moved |
| events that wrote several shards | each part that a recovered shard has lost is reported, with the contexts that the event wrote |
| ownership edges | one that only its owner or only its member stores is reported. It is removed if only a member on a recovered shard stores it, and its owner has at most 8 MiB. This reads all data of the cluster once. From then on, also after a restore of such a cluster's backup or one of 0.1.0, deleting an owned context reads its owners' fields within the [limits](../docs/limits.md) of an event, and succeeds if none holds it |

For that report, an event's coordinator and each other shard that it writes both record it in a ring buffer of that pair. A ring has
4,096 events divided by the shard count, and at most 1,024. A record names 512 bytes of contexts. Older events and further contexts are only counted.
Events that committed in format 1 are not recorded. Each fenced shard stores the report until its fence is lifted. If another shard is recovered
before an interrupted `recover` is repeated, the report can also list an event that is lost whole.

## HTTP retries

A request with the same path and body is a repetition in every version of the application, even one that lacks its method.
A 400 or 404 stores nothing, so the corrected request can keep its key.
A call that a deployment overtakes is sent again, if its node has the new version within 5 s of receiving the call. Otherwise it is refused, unless its key has another outcome.

Keys are shared by all clients, so use a UUID or another globally unique value. An outcome is kept for at
least five minutes. After that, its key starts a new event, so stop retrying five minutes after the first attempt.

Without a key, an outcome is kept only until it has been delivered. A later look-up gives that outcome or `expired`.

A node that has not yet joined answers 502 at once. A node answers within 10 s unless its process is paused, so set a client timeout, and retry through another node.
After a pause of over 30 s, a node cannot tell how long a request has waited. It answers 502 on every connection that
existed during the pause, or opened in the 0.5 s after it, and closes it.

A 200 has a `decoding_error` in place of the `result` if the request id is a Java client's, or if a deployment has changed the method or its result's type.
In the following cases so does a 200, and a 409 has one in place of the exception's `fields`. It always has the exception's `type` and `message`.

- The value is beyond a [limit](../docs/limits.md#http), or no longer fits the deployed classes.
- The node of a look-up or keyed call cannot confirm the deployed version in time. Repeat the request to get the value.

## Pacing

A node has no pacing option. It batches by what is scarce:

| scarce | rule |
| --- | --- |
| packets, cores | A loop iteration that writes to peers lasts at least 75 µs for each write, and 16 times the part of the loop's mean wait for a core that exceeds 80 µs; 6 ms at most. A sync that completes meanwhile is acknowledged at once |
| the disk | After a log sync, the node collects records for the time that its recent syncs spent in the device's queue |

## Failure detection

A group is idle after 2 s without an entry or a read, and then sends 2 heartbeats a second instead of 10.
Timeouts count timer ticks, so a node that was paused does not suspect its peers. While its ticks are repeatedly over 50 ms late, as under a burst,
it waits up to 900 ms longer before it abandons a leader or gives up a leadership. An election starts with a
pre-vote, which a replica with a live leader refuses, so a flapping or returning node does not depose it.

A large message that is still arriving counts as a sign of life from its sender, and a campaign's timeout does not
run while its syncs are pending. So a slow link or disk causes no election. A leader that answers, but late, is a matter of
[placement](../docs/placement.md#degraded-nodes). A connection on which nothing
answers for 4 s is replaced.

Nothing is sent again because it is late. An empty append or a snapshot probe follows the data on each tick, and
reveals a loss. The leader then sends one message, and the rest once that is acknowledged.

## Damage

A torn frame is the last that its process wrote. So an invalid frame with a successor is damage, as are a missing, truncated or
unreadable segment, an unreadable snapshot, and a log that ends before the boot marker or the witness. Startup logs the file, and overwrites
and deletes nothing until the replicas are whole again, so a start during a transient read error loses nothing.
An old copy keeps the boot marker unchanged until it stores something, so the current directory can still be put back.

Every 100 ms of writing, a **summary** of each replica's last position shares a frame. After a tick without a frame, it gets one of
its own. It tells which replicas had entries in a damaged frame, and gives the last write a successor.

The boot marker does not survive a reboot, so every 100 ms of writing, and at a planned stop, the node also syncs a **witness**: a file that names
a frame which is already synced. An intact log cannot end before it, so a power loss needs no operator. No commit waits for it, and it is never a proof
that the log is current. If it cannot be written, the node logs that, counts `log_witness_failures_total` and continues.
Each start logs where the log ends, and any later frame that it discards.

## Futures of the Java client

- Futures complete one at a time on a callback thread. A dependent stage may wait for another request, and
  others then run meanwhile. Beyond 255 waiting stages, a blocking `call` delays the other stages, and `join` throws while its request continues.
  On `client.withDirectCallbacks()`,
  stages run on the network thread, which is faster, and must not block. A result over 16 KiB, and a method's first exception of each class, are decoded on another thread first.

## Idempotency keys

- A call with another target, method or arguments than the key's first does not run. It is `Rejected` with `IdempotencyKeyException`.
  Arguments are compared by value: the class of a collection does not count. The order of a set or map counts only if its declared type
  is sequenced and not sorted, such as `LinkedHashSet` or `SequencedMap`.
  They are compared as sent, before any constructor runs on the node. A Java client sends the fields of the built object, so
  a repetition over HTTP must have those values, computed fields included.
  The comparison is by 64-bit hashes, which miss one difference in 2^63.
- If a deployment has changed the result's type, a repetition is `Committed`, and reading its result throws `UnreadableResultException`.
- An outcome is kept for at least five minutes after the last call that repeated it and reached its shard. If a client has sent a key,
  and then retries it for longer without an answer, its retries are expired and do not run. That ends five minutes after its last call with the key has completed.
  Another client does not know of those calls. Once the outcome has expired, its call runs again, and a look-up of a repetition that never arrived can return that later commit.
- Every stored outcome is repeated, a refusal included. After `Refused`, retry with a new key.
- After `Unknown`, retry with the same key. An unavailable shard gives `Unknown` rather than `Refused`, since an earlier
  call with the key may have committed. Prefer the retry to a look-up: if the call never reached its shard, a look-up more than
  two minutes after the call can be expired, since an earlier call's outcome may be gone. For a call that was never sent and is
  looked up by another client, those minutes run from the first change of leader, if any, between its own client's last contact with a replica of the shard and the call. An idle client has such contact twice a minute.
