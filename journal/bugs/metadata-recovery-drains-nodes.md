# A recovery of the metadata group drained healthy nodes

**Found by** an independent tester of that recovery's fix, in 3 of 4 runs. Nodes that had joined after the survivor's last map left the cluster, while `status --check` passed. No data was lost.

**Cause.** Such a node became active only if its first report had a replica with a leader. Just after a start it has none, and passed for a drained node.

**Fix.** Every node that the map lacks and that has a replica becomes active.

**Cost.** A node that was drained while it was down, and runs again with its old replicas during such a recovery, must be drained again.

**Test.** `MetadataRecoveryTest.shardThatLostNoNodeKeepsItsData`.
