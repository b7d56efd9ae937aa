# `recover` leaves a wrong index

**Found by** an independent tester. After `recover --accept-data-loss`, look-ups missed 48 of about 185 accounts and returned 40 wrong ones, and 48 duplicates committed.

**Cause.** A context and its entry are on different shards, and either can lose its part of an event. The manual asked for two deployments.

**Fix.** Before the recovered shards serve, `RecoveryClient` makes every index incomplete on every hash shard. `recover` then repairs the indexes in place, and lists the duplicates that the loss has caused. A build that began before the recovery cannot complete.

**Cost.** Look-ups and unique values are refused from the end of the reconciliation until the repair has read every entry and indexed context.
During an unfinished upgrade to version 9, [the repair has another last step](recovery-before-finalization-leaves-wrong-index.md).

**Tests.** `IndexDeploymentTest.forcedRecoveryMakesTheIndexIncompleteUntilItIsRepaired` and `buildThatSpansARecoveryDoesNotComplete`.
