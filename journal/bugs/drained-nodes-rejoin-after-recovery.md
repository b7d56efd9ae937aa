# Drained nodes become active after a recovery of the metadata group

**Found by** an independent tester. Two lost nodes were drained after a recovery, and later booted with their old disks. They got replicas again, so erasing them took the majority of two shards.

**Cause.** The [previous fix](metadata-recovery-drains-nodes.md) made every node active that the map lacks and that has a replica, at any time after such a recovery.

**Fix.** A node with a replica that a forced recovery has superseded is adopted as draining, so it deletes its replicas and leaves.

**A second form.** A drained node that hosted no recovered group still became active. The map now records the version from which its recovery continued. If no log of a node has a later assignment,
that map or an earlier one listed the node, so it reports itself as draining.

**Rejected.** Listing removed nodes in the map misses those drained before the recovery. Letting the node delete its replicas at once is unsafe, since a lost map may have made them voters again.

**A third form.** A node that took part in an assignment which the recovery lost, and was then drained while down, still became active. The recorded version now rises to the current one whenever a node that does not answer leaves such a map.
An exact list of the nodes that were removed since the recovery would have needed another format. The test stops all other nodes for the recovery, since the survivor otherwise learns the later map.

**A wrong sentence.** The manual said that every unlisted node is drained after such a removal. An independent tester saw two of three become active, none of which an operator had drained. By the code, adopting the first
makes a new assignment, which the shard's leader appends to the logs of the others. Only the manual changed.

**Cost.** A lost node that the recovered map never had must be added again. So must one whose replicas had not yet received their assignments, or that returns only after another node was drained while down. A recovered map has format 3; all others keep format 2.

**Tests.** `MetadataRecoveryTest.lostNodesThatWereDrainedLeaveAgainWhenTheyReturn`, `DrainedNodeRejoinTest` and `ClusterMapFormatTest`.
