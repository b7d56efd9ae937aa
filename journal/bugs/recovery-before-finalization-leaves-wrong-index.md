# `recover` left a wrong index before the finalization

**Found by** an independent tester. Five nodes ran the new build at active version 8. After a forced recovery, 60 of 200 look-ups were wrong, and the finalization that repairs them was refused for the lost nodes.

**Cause.** [The repair](recovery-leaves-wrong-index.md) was tied to the active version, although its entries have the same form in version 8.

**Fix.** It depends on the builds of the answering nodes. The recovery stores `IndexStates`, which version 8 ignores. The repair's last step deletes that unit and writes the marks of version 8, so a rollback finds only what it maintains. `deploy` resumes an interrupted repair.

**Limits.** An old node can neither refuse nor repair an index. While one answers, `recover` prints the two deployments that rebuild it.

**Tests.** `IndexDeploymentTest`: `forcedRecoveryMakesTheIndexIncompleteUntilItIsRepaired`, `repairBeforeTheFinalization...`, and the expected failure `recoveryBesideANodeOfThePreviousBuild...`.
