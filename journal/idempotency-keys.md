# Truthful answers for idempotency keys

The width of the hash, and the order of sets and maps, are superseded by [64-bit hashes](wide-key-fingerprints.md).

## Problem
Three answers were wrong. A key that committed, was repeated at 270 s and looked up at 490 s was `refused`. A key reused for another call returned the first call's result.
And keyed requests that a client throttled were `unknown`, although their shard was answering.

## Expiry
A look-up says `refused` if the id is young and there is no outcome. That assumes that an outcome is never older than its id, which a repeated key breaks.

| option | verdict |
| --- | --- |
| Answer a repeated call with the first call's epoch | Fails if that answer is lost |
| Renew the outcome when it is repeated | Covers every call that arrives. Chosen |
| Keep keyed outcomes for twice as long | Covers a repeated call that never arrives, for twice the memory |
| Say `expired` if an outcome that the call was promised may be gone | Covers the same for nothing. Chosen. A keyed call that never arrived can be looked up as `refused` for two minutes instead of five |

`expired` is no new variant of `Outcome`, because a released program's `switch` over that sealed interface would throw. It is a property of `Unknown`.

Epochs advanced only under a leader that lasted 60 s. Having followers measure the time fails when processes restart. A leader instead logs the elapsed part of the epoch
at 0.5, 1, 2, 4... s of its term, so a change loses at most half of a term, and a steady leader logs nothing more. The first version wrote that lazily. 77 of 3,000 simulated runs
then ended with a leader ahead of its followers, which the checker rightly reports.

## Another call
The fingerprint is in the request id, not only in the request, or a look-up of the second call would still return the first's result. The coordinator puts it in the outcome,
because after a change of leader the shard that stores an outcome may never have seen the request. 
**Wrong guess:** that equal arguments have equal bytes. The independent check repeated keys across HTTP and the Java client, and 132 repetitions were called mismatches. HTTP wrote the members of a record
that are defaults, and the Java client omitted them. Dropping every zero from the hash would confuse an `Integer` of 0 with null, so HTTP omits defaults too. The hash also ignores a container's class, and the order of a set or map.

A mismatch is `Rejected`, not `Refused`: a caller retries a refusal with a new key, and would apply twice a call that differs only in a timestamp.

## Unknown without a loss of contact
Only the shard can refuse a keyed request, so the throttle lets it through, and at the client's limits it is sent without its payload.

- **Wrong guess:** that this should need fresh contact. An idle client has none, so a burst after a pause was still `unknown`. The test is whether a request has waited in vain.
- A client's own network dropped requests beyond a backlog of 16 MiB, and each such copy counted as live. 11 of 400 writes of 1 MB were `unknown`. Requests wait in the client instead, where they can still be refused.
- A copy that joined a running request inherited its later deadline, and its caller gave up first. The earlier deadline ends the request.
- Four bursts of 30,000 events on 30 contended contexts, with and without keys and exclusive admission, then gave no `unknown` on three real nodes. The old code was not run with them,
  so this does not show that the deadline was the only cause under contention.

A refusal of a keyed request is an outcome too, so refusing could fill the store. When outcomes are at their limit, one unit refused every keyed request up to the current epoch; [a filter of keys](bugs/refused-key-later-commits.md) has replaced it.
