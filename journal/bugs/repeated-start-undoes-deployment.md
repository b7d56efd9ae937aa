# A repeated `cluster start` undoes a later `deploy`

Superseded by [`cluster start` never deploys](../start-never-deploys.md).

**Found by** an independent tester. `cluster start --app v2.jar` was refused, since v2 needed `--drop`. The operator deployed v2 and v3 with `deploy`. The unchanged `cluster start` then deployed v2 over v3.

**Cause.** The command recorded a jar only once it had deployed it, so that a repetition retries a failure.

**Fix.** It also records the jar that it attempts. A `deploy` of that jar marks the attempt as completed.

**Failed attempt.** The first fix replaced the recorded jar by the attempt, and retried only while the same version ran. Another tester showed two regressions:
the earlier jar then counted as changed, and a jar was skipped although it had never been deployed.

**Limit.** `deploy` must use the descriptor in the cluster's directory, not a copy of it.

**Test.** `StartedJarsTest`.

**A third regression.** Another tester found that a start with the completed jar did not supersede the earlier jar, so a rollback by `cluster start` deployed nothing. It now does (`startWithTheCompletedJarAllowsARollback`).

**Without the fix.** `StartedJarsTest` fails if a completed jar is deployed again, if any deployment completes the attempt, or if a skipped start records nothing.
It does not run the commands, so `RepeatedStartIT` was added. That fails if `deploy` or a skipped `cluster start` omits its record.

**A start that fails earlier.** Another tester found that the attempt was recorded only after the nodes had started, so an application that did not load brought the bug back.
It is now recorded first (`repeatedStartUndoesNoDeploymentIfItFirstFailedBeforeDeploying`).

**A rolled-back jar.** Another tester completed v2 by `deploy`, deployed v1 again and started with v1. A start with v2 then deployed nothing, since it still counted as completed.
A start with the jar that `deploy` last deployed now deletes that record (`completedJarIsDeployedAgainAfterARollbackAndAStartWithTheEarlierJar`).
Deleting it at the rollback alone, or at the start alone, was rejected: a repeated start with v2 would undo a `deploy`. The cost is one more file in the cluster's directory.
