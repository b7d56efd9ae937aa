# A listing scans the hash shards, and takes no access

## Problem

An application could reach only what its own maps held. In a trial, deleting a term left 9,000 unreachable sections, and a migration missed a student who had no owner.

## Options

| option | verdict |
| --- | --- |
| A stored index for each class | Sorted, and fast for a small class. But every creation pays a write, also in applications that never list, and old data needs a migration |
| Scan the home shards | A context that moves from an unscanned shard to a scanned one is missed |
| Scan the hash shards, and read every context found in an event | Right, but a claim on each context and a fetch for most. It is what `--unowned` does: 11.9 s against 5.4 s for 400,000 students |
| **Scan the hash shards, and read only the contexts whose header is being written** | Chosen |

A context always has a header on its hash shard. The store's index is ordered by a hash of the key, so a position is valid on every replica, and a cursor needs no state on a node.
A scan is a client's event with an empty plan, and so gets admission, resends and the confirmation of its term without new messages. It covers at most about 2,000 rows and returns at most 500 ids.

**The store alone is wrong.** A creation is acknowledged before its hash shard applies the grant, and a staged plan or a deferred write hides one too.
All of them hold the header exclusively, so the scan takes such contexts from the access table and reports them as unsettled. The client reads those in an ordinary event, which waits for the holder.
Without this, the scripted test fails, and so does 1 of 20 fault seeds. 300 seeds with faults, moves, creations and deletions pass.

**Tokens.** The client token may list, since services need it. It could already call any context whose id it knew, so ids are no longer secrets from it.

## Cost

A comparison of at most two bytes for each run. About 800 lines of main code. On a shared machine (32 cores, load average 45 to 60, three nodes on loopback), as indications:

| | |
| --- | --- |
| HTTP, a page of 1,000; of 10,000 | 24 ms; 78 ms |
| `tenure list`, 400,000 students | 1.5 s, once; 5.4 s in an earlier, busier run of the first version |
| `tenure list`, 60 departments, alternately | 1.5, 1.3 and 1.0 s; the first version took 1.8, 2.2 and 1.7 s, since it loaded the application to resolve the name |
| both kinds of listing at 1,000 requests/s | none refused; p99 37 ms, and 38 ms without |

A small class still costs a scan of every row.

## A mistake

The first marker of a scan was one byte that no invocation starts with. The scripted cluster's payloads are variable-width integers, so about 25 of its tests failed. The marker is now two bytes that encode no such integer.
