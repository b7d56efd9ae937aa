# An HTTP poll of a large backlog always gave 429

**Found by** an independent tester, with 32 messages of 1 MB on idle `compact` nodes.

**Cause.** A page was bounded only by its count, and all of it had to fit the node's share for results.

**Fix.** A page takes the batches that fit, until it has 4 MiB, and releases the other leases. Only a node without room for one batch answers 429.

**Cost.** The released batches were transferred to the node in vain.

**Tests.** `SlowShardRoutesTest.largeBacklogGivesASmallPageAndKeepsOnlyItsLeases`.
