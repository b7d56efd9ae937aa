# Every automatic move has a way back

## Problem
Gathered and spread contexts stayed where the load had put them, so a dominator's shard only grew. [Two returns without stored state](bugs/colocation-without-balancer.md) had failed:
one forgot its contexts at any election, and the other could not tell an operator's move from its own.

## Options

| where the origin is stored | verdict |
| --- | --- |
| In the context's header | Every plan guards the header, and a new leader would have to scan all contexts |
| In a unit of the context | It would move and be deleted with the context for free, but needs the same scan |
| A record for each moved root | Events on a member claim only the member, so a busy subtree would look cold |
| **A record for each moved context, in a table of its new shard, naming its root.** Chosen | One hash look-up for each claimed context, and only on a shard that has such records |

The move writes the records, so they commit with it and are part of backups. An operator's move deletes them blindly, which costs a claim for each context and no fetch.
A deleted context leaves its record, which the return removes.

| when a context returns | verdict |
| --- | --- |
| A fixed time after the move | It raised the slowest event of a continuous load from 22 to 669 ms |
| When nothing waits for it | Gathered contexts never wait |
| **After one whole period of 30 s with little use.** Chosen | A gathered context needs two writes a second to stay. Reads do not count, since they are better spread |

So a context returns 30 to 60 s after its load has ended, and a new leader starts a new period. A burst that recurs less often pays for gathering each time, which takes about 100 ms.

A context keeps its first origin through later automatic moves. Under `ownership`, members that were created while it was away return with it.
One that has grown beyond 12 MiB stays, because no event could move it.

**A bug that the seeds found,** in 1 of 1,200: a context stayed, and lost its record. Its host still had a cached copy from the origin, so the return's run took it for absent.
The run now asks its own store, and guards the copy, which corrects it.

## Tests
`GatheringTest`; `ColocationIssueTest` restarts every node before the return. Each simulator seed draws a period from 20 ms to 2.6 s, so returns meet its faults.
Half of its random moves are of the automatic kind, and it ends by checking that every displaced context is back at its origin.

That test had passed without its fix, because the idle host warmed its cache, which corrected the copy. It now prevents that.

## Later changes
- **A read without claims counted only its target,** so a shared context that was only read through its owner looked cold. Every context of such a read counts now.
- **Splits use the same queue.** They ran beside the controller, and could move a gathered context away for good. They now yield to every other move, and skip contexts that have a way back.
- **A move announces its new homes.** Each loop otherwise sent one stale prepare to the old shard for each cached context, and then fetched it again. After spreading, that old shard is the saturated one.
  A loop now keeps its copy, and changes only its shard. This is shown by a test that counts fetches, and was not timed.
- **Moves that fail without a fault** had been seen about once in a thousand. None failed while over 5,000 contexts gathered in simulated flash sales on a saturated loop, so the cause is unknown. A node now logs the reason.
