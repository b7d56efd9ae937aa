# A repeated `cluster start` undoes a later `deploy`

**Found by** an independent tester. `cluster start --app v2.jar` was refused, since v2 needed `--drop`. The operator deployed v2 and v3 with `deploy`. The unchanged `cluster start` then deployed v2 over v3.

**Cause.** The command recorded a jar only once it had deployed it, so that a repetition retries a failure.

**Fix.** It first records the jar with the number of the running version, and retries only while that version runs.

**Cost.** One more read for each changed jar.

**Test.** `DeploymentIT.refusedJarIsRetriedOnlyUntilAnotherDeployment`.
