# A refused idempotency key can be retried

## Problem
A refusal was a key's outcome like any other. In a trial, 200 keys that a burst had refused were retried on the idle cluster, and all 200 were "overloaded" again.
Proxies and HTTP libraries repeat a 503 with the same key, and a service passes on the browser's key, so "retry with a new key" could not be followed.

The refusal must stay stored, though. It is what stops a delayed copy, or an attempt that another shard has prepared, from committing after the caller has heard `refused`.

## Options
| option | verdict |
| --- | --- |
| Do not store a keyed refusal | A delayed copy commits after `refused` |
| Let the shard replace the refusal when a new call arrives | The shard cannot tell a new call from a delayed copy of one that was told the stored refusal. It would have to store every caller |
| One outcome unit with a counter, deleted for the next try | A late hand-down, hand-back or prepare of the old try finds the unit open again. Each message would need the counter |
| One outcome unit for each try, and the client names the try | Chosen. Each try is a request with all the old guarantees, and the commit protocol is unchanged |

A copy that names a refused try gets `NEXT_TRY` with the open one, once the refusals are committed. That costs a retry one round trip, and a key that was never refused one more read of the store.
The try travels in `acknowledgedBelow`, which a keyed request did not use. Try 0 has the old unit key, so stored data needs no migration.

## Traps
- **A stale reply.** A client finds a keyed request by its id, so the delayed refusal of an earlier call or try would answer one that then commits. Each keyed call now numbers its copies from its own offset, and accepts a refusal only for a copy of its current try.
- **A look-up of one try misleads.** I first put the try into the request id. A repetition that never reaches its shard would then name try 0, and be looked up as `refused` although try 1 had committed. A caller that followed the old advice and changed the key would pay twice.
  So an id names the key, and a look-up reports the key's commit or refuses its open try. The price: the look-up of a refused call's id says `committed` once a later call has committed.
- **A stored refusal is never repeated,** for the same reason: an earlier call may have ended `unknown` with a live copy for the next try.
- **Expiry.** If try 0 expired before try 1, the key would run again. The tries share one retention, and are deleted from the last to the first. A try that stays prepared keeps its predecessors.
- **The filter of keys that found no room** has no tries. Such a key is refused until the filter expires, after eight minutes.

The open try is found by reading each refusal, so a key has at most 1,000.

## Checks
`RefusedKeyTest`, `ExactlyOnceTest` and `RestoredKeyTest` script these traps, a late hand-down and a restore. The simulator's workloads retry a refused key twice from any client, and record only the last call, so an effect of a refused one is a duplicate or has no commit.
`tenure-check` required all final answers of a key to be equal. It now accepts a refusal beside a commit only if the commit was not yet known and a call was left that could run it, and it dates the event from the first call that was not refused.
