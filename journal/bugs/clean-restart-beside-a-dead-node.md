# A rebooted node forms no majority while another is down

**Found by** a review. One of three nodes was down, and a second was stopped cleanly and started in a new container. The shard refused, although two replicas were intact.

**Cause.** The boot marker was gone, so the replica could not prove that its directory was current.

**Why no fix keeps the other promises.** No protocol has all three of these properties:

1. Any two of three nodes serve if their processes were restarted without a reboot.
2. An old copy of one node's directory loses no acknowledged event.
3. A node that was stopped cleanly and rebooted serves with one other node.

In both runs below, A is down, and C stops cleanly with the directory D after any exchange with B.

| | harmless run | harmful run |
| --- | --- | --- |
| B is cut off or paused | nothing happens | A and C start without a reboot, and commit an event by 1. Both stop |
| C reboots | with D | with a copy of D |
| B and C meet | they must serve, by 3 | they must not, by 2, since neither has the event |

B has received the same messages in both, and C has the same disk and no memory. So they act in the same way, whatever C wrote or told B when it stopped.
A clock does not help, since the harmless run can take as long. Only state outside the directory tells the runs apart: the marker, A, or the operator.

**What was done.** The shard waits, and names the node that it awaits. `recover --disks-intact` resumes it and discards nothing; before, only `--accept-data-loss` did. Four of five replicas resume unaided.

**Rejected.** Giving up 1 is safe: a stopping C names B as its witness, and counts toward no majority until B has released it. But A and C then refuse although both have their markers, if B fails
while C is stopped. That replaces this broken promise by another, and was not built.

**Tests.** `RebootBesideDeadNodeTest` is expected to fail. `MissingMemberTest.twoOfThreeResumeOnceTheirDisksAreDeclaredIntact` shows the remedy, and `RecoveryTest.damagedReplicaFormsNoMajorityWithAStaleOne` the old copy.
