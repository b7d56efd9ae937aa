# A replacement with fewer loops blocks shards

**Found by** an independent tester, in the simulator. After a power loss of all three nodes, one returned with an empty disk and 2 loops instead of 4, as the runbook allows.
The groups with a replica on loops 2 and 3 never elected a leader.

**Cause.** A rebooted replica is unverified until all other members answer, and nobody answered for the absent loops. The map would have moved those replicas,
but that takes a leader, and the metadata group could be blocked too.

**Fix.** When a loop stays silent, the replica also asks loop 0 of that node. A node runs every loop that its directory stores, so a loop that it lacks has no data. It answers as that
loop would with an empty disk. The answer counts toward an empty majority, and gives no vote.

**Cost.** One more small message on each tick for each silent loop, while a replica is unverified.

**Test.** `LoopsTest.resumesAfterAPowerLossInWhichANodeWasReplaced` and `absentLoopsCountTowardAnEmptyMajority`.
