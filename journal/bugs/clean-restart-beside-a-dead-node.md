# A rebooted node forms no majority while another is down

**Found by** a review. One of three nodes was down, and a second was stopped cleanly and started in a new container. The shard refused, although two replicas were intact.

**Cause.** The boot marker was gone, so the replica could not prove that its directory was current.

**Why a record of the clean stop proves nothing.** Copy the directory of A after a clean stop. Start A, and commit with B while C is cut off. Stop B, and restore the copy.
A and C now see exactly what they see in the harmless case, and would elect a leader without the commits.

**What was done.** The shard still waits, and names the node that it awaits. `recover --disks-intact` resumes it and discards nothing; before, only `--accept-data-loss` did. Four of five replicas resume unaided.

**Not built.** A stopping node could name one live peer as its witness, and from then on accept no other proof. That is safe, but moves the outage to the case in which the witness fails.

**Tests.** `MissingMemberTest.twoOfThreeResumeOnceTheirDisksAreDeclaredIntact`, and `RecoveryTest.damagedReplicaFormsNoMajorityWithAStaleOne` for the old copy.
