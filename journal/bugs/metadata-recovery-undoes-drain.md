# A recovery of the metadata group undoes a finished drain

Fixed, and superseded by [a final drain](../final-drain.md).

**Found by** an independent tester. A metadata replica was down during a drain, and `recover` later continued from it while all other nodes were down. The drained node became active and got replicas. No data was lost.

**Cause.** The recovered map predates the drain. No node that answers knows of it, so `recover` cannot keep it.

**No fix was attempted.** A returning node could report the drain from its lost map, but would have to tell it from an operator's later changes. `recover` and the runbook now say to repeat such drains.

**Test.** `DrainedNodeRejoinTest.drainThatTheSurvivorMissedIsNotUndone` is expected to fail.
