# `--survivor` cannot choose among equally recent replicas

**Found by** reading the code. A replica that [holds parts of events](recovery-from-fuzzy-snapshot.md) reports an empty log, and refuses to be the survivor.
If it came before the empty replicas in the assignment, the plan chose it, and `--survivor` refused every other.

**Cause.** The option was compared with the plan's choice, which among equal logs is the first.

**Fix.** It selects any replica that answers and is as recent as all others that do.

**Cost.** None.

**Test.** `RecoveryPlanTest.eachOfEquallyRecentReplicasCanBeRequested`.

**Without the fix.** The test fails if only one of the most recent replicas can be requested.
