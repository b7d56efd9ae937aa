# Drained nodes become active after a recovery of the metadata group

**Found by** an independent tester. Two lost nodes were drained after a recovery, and later booted with their old disks. They got replicas again, so erasing them took the majority of two shards.

**Cause.** The [previous fix](metadata-recovery-drains-nodes.md) made every node active that the map lacks and that has a replica, at any time after such a recovery.

**Fix.** A node with a replica that a forced recovery has superseded is adopted as draining, so it deletes its replicas and leaves.

**Limit.** A node that hosted no recovered group, was down from before the recovery and was drained meanwhile, still becomes active. The map does not record removed nodes,
so it cannot be told from one that the recovered map never had.

**Cost.** A lost node that the recovered map never had must be added again.

**Test.** `MetadataRecoveryTest.lostNodesThatWereDrainedLeaveAgainWhenTheyReturn`. `DrainedNodeRejoinTest` shows the limit, and is expected to fail.
