# `recover` empties the other replicas before the survivor leads

**Found by** a reviewer, from the source, and reproduced on real processes. Two of three nodes returned from a power loss, and the chosen survivor was killed after the plan was made.
The recovery failed, and the only running replica was empty.

**Cause.** `recover` deleted the other replicas first, so that they could not contradict the survivor. Generations have since made that order unnecessary.

**Fix.** It waits until the survivor leads, which means that the new generation is durable, and then sends that generation to the others. Only a replica of an earlier one discards its data, so a late command does no harm.

**Cost.** None.

**Test.** `DiskRecoveryIT.recoveryWhoseSurvivorFailsLeavesTheOtherReplicaIntact`.
