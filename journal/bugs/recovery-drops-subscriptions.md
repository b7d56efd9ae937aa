# After a forced recovery, a subscription missed later messages

**Found by** an independent tester. The survivor of one shard lacked two subscriptions. No command reported that, their polls failed, and after they were created again one got 146 of 200 messages that were published after the recovery.

**Cause.** The reconciliation repaired versions, copies and the directory, but not the subscriptions, which the other partitions still had.

**Fix.** A recovered partition gets exactly the subscriptions of the healthy ones, before it serves. A restored one starts at the oldest message that the partition has. That also ends one whose deletion was lost, and whose backlog would fill.

**Cost.** Two commands of version 9, so a cluster that is not finalized goes without.

**Test.** `ReconciliationTest.recoveredPartitionGetsTheSubscriptionsOfTheOthers`.
