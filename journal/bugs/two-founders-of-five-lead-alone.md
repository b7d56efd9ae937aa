# Two founders of five replicas led alone from old disks

**Found by** an independent tester of the [fix for a sole founder](sole-founder-leads-alone.md). A cluster with five replicas was founded on two nodes, and grew. Both rebooted on copies from before the growth, verified each other, and 30 acknowledged writes were lost.

**Cause.** That fix, and the rule that a sole voter awaits its seeds, assumed that one disk can be old. With five replicas two can.

**Fix.** Both rules count. Unverified voters await the seeds if they are no more than the tolerated faults, and a node admits another only if members and seeds together outnumber those. One founder with such seeds suffices, since two voters need each other.

**Cost.** Growth from two nodes with five replicas needs the restart of one. `status --check` warns only of a sole founder, so it misses two that grew under an earlier build.

**Tests.** `MissingMemberTest.oldCopiesOfTwoFoundersOfFiveAwaitTheirSeeds`, `BootstrapTest.twoFoundersOfFiveReplicasAdmitNoNodeUntilTheirSeedsNameOne`.
