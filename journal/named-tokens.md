# A token is signed, and its validity is replicated

## Problem
Every service held `client.token`, so the student portal could delete a term. Replacing it restarted every node, and no log said who had called what.

## Options
None was timed against another; the choice is by what each needs.

| where tokens live | against it |
| --- | --- |
| A file in each node's credentials directory | `revoke` would be a copy to every machine, and a missed one stays open |
| The cluster map | Every client gets the map, and a node that has an older one accepts a revoked token |
| Hashed secrets on every shard | The handshake signs with the secret, on any node, before a shard is known |
| **Signed by the admin token, with only the list of valid ones on every shard** | Chosen. Replacing `admin.token` invalidates all, and an edit needs every shard |

- **Checked at admission, not in the run.** A claim on the list would order a revocation with every event. But local reads, snapshots and reused runs each know which system contexts a run may use.
  So the shard looks the token up when it admits a request. `revoke` then reads the list on all shards, which waits until each has applied the edit.
- **The caller is in the payload.** The receiving shard adds it, and closes the connection of a client that sends one. Hand-downs, shared reads and reused runs needed no change.
  The first version also marked a listing's scan, which is no invocation; a test with a read-only token found that.
- **The transport puts the caller in the client's synthetic address,** which relays already carry.
- **HTTP opens one connection to the cluster for each token.** One connection that names a caller in each request would need that field in events, look-ups and polls, and a trusted gateway.
- **A missing role is a refusal,** so application code can neither catch nor forge it.
- **Roles belong to the target's class at run time.** By Jakarta's rule an inherited method ignores the annotation of the subclass, which would leave it open.

## What is weaker than it could be
The audit log is an ordinary log: a crash loses its last lines. Publishing each line would commit it with the event, but adds a participant to every event, and a refusal cannot publish.
Idempotency keys are not scoped by token, since the client computes a key's shard and id.

## Cost
At 87fd6c1e, 40 nodes at 20,000/s, a named token raised p99 from 10.3 to 17.8 ms, and CPU from 712 to 1,073 µs a request. That was one unchecked run of a few seconds, partly on cold code.
Each audit line woke the log's thread and compiled three regular expressions. b69d2160 removes both; its gain is not measured.
