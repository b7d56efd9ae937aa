# Recovering the metadata group deletes a healthy shard

**Found by** an independent tester. A shard moved while one metadata node was down, and the group was later recovered from that node.
The drain that followed made all three hosts of the shard delete it: 0 of 50 rows remained.

**Cause.** The group continued from the survivor's outdated map, and a node deleted any replica that a newer map did not list.

**Fix.** `recover` passes the newest map of any node that answers. That can still lack a move, so after such a recovery a node deletes a replica only when
it sees the map drop it, and the controller lists every other replica as retiring. A recovered map no longer lets a shard start empty.
A node that is not polled offers its map to the seeds and the metadata group.

**Cost.** After such a recovery, a replica whose node missed its removal takes two more map versions to delete.

**Failed attempts.** Sparing only replicas whose log predates the recovery: a voter that returns late receives a later goal before it is
adopted. Relying on gossip: hosts that had all joined after the survivor's last map talked only to each other.

**Tests.** `MetadataRecoveryTest`. `RecoveryPlanTest` covers a related lead: removed replicas counted toward the majority that makes `recover` refuse.

**Without the fix.** `removedReplicasMakeNoMajority` fails if `hasMajority` counts only among all hosts.
