# New local nodes got the directories of live ones

**Found by** an independent tester, who took drained nodes out of `cluster.json`, as the runbook says, and added nodes. Every later `cluster start` failed.

**Cause.** A new node's id, and so its data directory, was the number of nodes in the descriptor.

**Fix.** The id is one more than the highest in the descriptor or in the name of a node's directory or log file. Nodes are looked up by id, not by position.

**Cost.** None.

**Test.** `LocalClusterTest.idsOfRemovedNodesAreNotReused`.
