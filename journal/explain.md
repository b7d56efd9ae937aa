# `tenure explain` is a dry run

**Problem.** Nothing showed what one call takes, or where it is coordinated. `tenure hot` showed no anchor and no gate, called every follow-up "follow-up", and printed keys as bytes.

| option | verdict |
| --- | --- |
| Execute the call, and trace it | An operator who asks why would change the data. Every event would also test a flag in each state |
| Prepare the real plan, and abort it | It would take exclusive access and log grants, on units that are contended, since those are the ones that people ask about |
| Run on the cache, and validate nothing | A stale copy gives the wrong outcome, and so the wrong plan |
| **A system event that runs the call, and keeps only its guards** | Chosen. It is validated like a read, and needs no change in `Event`. An ordinary run pays one comparison of its origin |

A plan of 32 contexts or more is not validated, because a system event reads no snapshot, and its access would stall writers. The output says so.
The dry run cannot show waits, stale plans or standing copies. It reports the anchor from the marks that the routing shard's node has at that moment.

The level of each context was printed at first. Levels are numbers such as 211106232532992, so only their order remains.

**Gates in `tenure hot`.** A request to close a gate carries the reader's method and target, about 15 bytes, so each node names the reader itself. Resolving names afterwards, as for attempts, would need a second table, for ids that last milliseconds.
Gates are sampled with the queues, every 10 ms. The command and these additions are about 1,100 lines.
