# An index entry is an ordinary unit on its value's hash shard

## Problem
A context could be found only by its id. A hand-written map from e-mail address to student puts every look-up and change on one context's shard, and each method must remember to maintain it.

## Options
Only the chosen one was built.

| design | against it |
| --- | --- |
| An index on each shard, of its own contexts | Writes stay local, but each look-up and each unique check needs every shard, and a move changes two indexes |
| A context for each value | Needs a header, a directory entry and a deletion for each value, and shows up in listings and exports |
| **Units of one system table, on the hash shard of the value** | Chosen. A change of the field has up to two more participants |

The commit protocol is unchanged. A look-up guards a key range, and a unique check is a look-up at the end of the event, so two racing writers conflict on that range. A change of a non-unique value reads no entry.
The key has a 128-bit digest of the value's text, so the length of a value does not matter, and `int` and `Long` agree. There are no range queries.

## Many look-ups in one event
An independent test ran `if (findContexts(...).isEmpty()) new Person(...)` in a loop: 0.36 s for 100 values, and refused at the deadline for 1,000. It had two quadratic causes. Each look-up reread every changed field,
and each cache miss repeated the run. Removing the first alone did not help. Now a look-up that misses guesses that nothing matches, and the code goes on, but the run is discarded, so one batch fetches for all.
A run guesses at most 1,024 times, since a loop that ends only at a match ran to its step limit. Code that throws on an empty result still needs a run for each remote value.

## Deployments
An index is right only if every event since its build has maintained it. So it has an *epoch*, the number of the version that added it, which is part of each key and of the version's history.
An index that is removed and added again cannot see its old entries, even if the deployment that should have erased them was interrupted.

Events maintain a new index from the switch on. `deploy` then lists the contexts, adds their entries in ordinary events, and marks the epoch complete on every shard. A context that the listing misses was created or deleted meanwhile, by an event that maintained the index.

Verifying each match against its context would have made stale entries harmless, and epochs unnecessary for them. But it cannot find a missing entry, and costs a participant for each match.

## Limits
[Index states](index-states.md) later added the repair after `recover`. A build that is interrupted starts again from the first context.
