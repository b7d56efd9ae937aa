# The founder of a grown local cluster served alone from an old disk

**Found by** an independent tester. Node 0 returned with a copy from when it was the only node, while its two peers were paused. It read 10 of 20 rows, and acknowledged 5 writes that vanished.

**Cause.** A sole voter awaits its seeds, and the launcher gave a founder only the founders as seeds.

**Fix.** Once a cluster has grown, every node has every node as a seed.

**Cost.** With one replica, a rebooted node waits for every node of the descriptor.

**Test.** `LocalClusterTest.founderOfAGrownClusterHasEveryNodeAsASeed`.
