# Deployments that were accepted, and then misread data

## Problem

The [compatibility check](deployment.md) compared only the fields of contexts and the classes in them.
Each of these was accepted, and reproduced on a cluster or in the simulator:

| change | result |
| --- | --- |
| rename a component of a record that only arguments use | a pending `pay(100)` committed as 0 |
| a result changes from `long` to `double` | an old client read 4623226492472524800 for 12.5 |
| rename a timer's method, or move it to a superclass | dead letters that showed a hash |
| `Table<Integer, V>` to `Table<Long, V>`; a key record gains a component | stored keys were not found |
| remove a component of a key inside a value | one read merged entries: 12 credits became 4 |
| add `boolean isActive = true` | existing contexts read false |
| roll back, and call a getter | the read erased the newer version's field |
| `--drop` a field, and use its name again | a revoked role returned |

The common cause: encoded bytes outlive their version in four kinds of place (fields, timers, clients and
stored outcomes), and the check knew one. Integers, doubles and dates share one tag, and a struct omits
defaults, so a misread is silent.

## Calls

| option | verdict |
| --- | --- |
| Refuse every incompatible change of a method | No version could change a result type, and an override would bring the misread back |
| Put the types in the method's id | Adding a component to a record would break every client and timer |
| Send the caller's types with each call, and compare on the node | Needs no history, but its size grows with the types, on every request |
| Send a hash, and keep a list of hashes to reject | Fails open for a jar that was never deployed |
| Send a hash, and keep a verdict for each deployed one | Chosen: 8 bytes an invocation, one map look-up a run |

The price is that a client whose types were never deployed is rejected even if they are compatible.

- The descriptor keeps each version of each method, and compares it with the new version directly. A
  comparison with the previous version alone misses a rename in two steps: add `cents`, then remove `amount`.
- Only a method that the bytecode passes as a `MethodReference` can have timers, so only its change refuses
  a deployment. Scanning the outboxes instead would race with events that schedule timers until the switch.
- Parameter names have their own bits, because a client may be compiled without them. They catch
  `transfer(from, to)` becoming `transfer(to, from)`.
- The verdicts are a unit on every shard, named by digest in the version unit. With a fixed key, a run on a
  worker could read one version's number and the next one's verdicts, and the node would cache that pair.
- A first draft kept the fingerprint out of idempotency keys altogether, so that a rebuilt client's retry
  matches. That retry then decodes a stored `long` as a `double`. The declared result type counts in the
  key's hash, and in an HTTP request id; the rest of the fingerprint does not.
- A descriptor of format 1 is completed from the stored code at the next deployment. Its timers have no
  fingerprint, and count as calls of that version.

A client learns the outcome before it decodes anything. A fifth kind of `Outcome` for an unreadable result
would break every exhaustive `switch`, and would invite a retry, so `Committed.result()` throws. Nodes send
stored class names. A client that was built after a rename finds its class by reading its own jar once.

## Initial values

Running the initializer for existing instances was the first idea. A struct omits defaults, so it cannot tell
an absent `isActive` from a false one, and escrow adds to an absent counter as zero. It would also change
what the fields that release 0.1.0 added read today. So the deployment is refused. The analysis looks at the
instructions before each assignment in a constructor, and treats what it cannot classify as an initial value.
Its first version did not [follow calls](remaining-differences.md), and missed an assignment in a helper method.

`EnumSet.noneOf` first counted as an empty tracked collection. That became wrong once
stored collections kept their order: new contexts would iterate in enum order, and existing ones would not.

## Dropped state

| option | verdict |
| --- | --- |
| Reserve the name for ever | The former members stay owned, and can never be deleted |
| A generation in the field's id | Hides values at once, but leaves the edges and the bytes |
| Erase at a context's next write | Adds work to ordinary events, and never ends for idle contexts |
| Visit the contexts after the switch | Chosen |

Three races shaped it:

- A context can move from a shard that is not yet visited to one that is. So each shard lists the contexts
  whose *hash* shard it is, which keep a header there.
- An event that preceded the switch can still be a logged grant. The list waits until those grants are gone.
- A delayed purge event could erase a field that a later version added again. The event takes the drops
  from the version that runs it, and a name stays reserved until the purge is recorded as finished.

A dropped member of a record is inside values, and a removed field that nothing can decode may hold such
values. Its name therefore stays reserved. Until the purge, a field with such a record is treated as one
that can hold contexts; otherwise overwriting it would leave an edge that nothing removes.

## Unknown members

A run keeps the members that a class lacks, by the identity of the decoded object, and writes them back.
A hidden field in each class would do the same at a cost to every instance. Merging with the stored bytes by
position fails as soon as an element is inserted into a list.

## Evidence

`VersionPairTest` generates a version and one to three changes. It fills state, schedules a timer, deploys,
and compares every value with a model in which a member has an identity apart from its name. Changes that the
manual calls compatible must be accepted and served, so refusing everything fails. 400 seeds pass in 95 s, and
the suite runs 80. It found no fault in the implementation. It fails when any one of these is disabled: the
check of initial values, the rejection of a fingerprint, the search for keys.

Not measured: the duration of a purge on a large cluster, and the cost of the 8 bytes in the main job.
