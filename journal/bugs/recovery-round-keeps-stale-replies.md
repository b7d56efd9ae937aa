# A rebooted replica never votes again

**Found by** the simulator, in 1 of 6,000 seeds, once a seed could lose one node for good while others lose power. Until then the scenarios and
`SimulatedDeploymentTest` had left that combination out. They now include it, and follow the runbook: `recover --disks-intact`, once.

**How it showed.** One of five voters was dead. A second had rebooted and caught up, but stayed unverified beside three verified ones.

**Cause.** A recovery round kept each member's first reply, and the dead voter kept the round from ending. One member had answered while it was still empty, so the round never saw an intact majority.

**Fix.** A later reply replaces an earlier one, and a round that is overdue asks every member again each 2 s.

**Test.** `MissingMemberTest.memberThatWasEmptyWhenItAnsweredCountsOnceItHasCaughtUp`.
