# `cluster start` kills the nodes that `recover` needs

**Found by** an independent tester, who put an old copy of a local cluster back at its path. Its shards waited for `recover --accept-data-loss`, but `cluster start` killed all nodes after 120 s, and named no remedy.

**Cause.** `LocalCluster.startNodes` killed the whole cluster after any failed start.

**Fix.** After a readiness timeout the nodes keep running, and the message names `status` and `recover`. A node that exits, or a failed founding, still ends them all.

**Cost.** The command still waits 120 s, and `cluster stop` must end the nodes.

**Test.** `LocalClusterIT.nodeWithoutALeaderKeepsRunningAfterTheReadinessTimeout`.
