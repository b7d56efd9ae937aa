# Ctrl-C did not end `cluster restart`

**Found by** an independent tester. The prompt returned, but the command went on restarting nodes, and later wrote stale process ids to `cluster.json`.

**Cause.** `cluster` commands run in a new session, so that their nodes outlive the terminal. The signal reached only the waiting `setsid`.

**Fix.** `setpriv --pdeathsig` sends the command SIGTERM when `setsid` ends, for whatever reason. Its shutdown hook waits until the descriptor names every node
that it has launched.

**Rejected.** A shell that stays and forwards signals: it cannot forward SIGKILL, and its background job would pass an ignored SIGINT on to the nodes.

**A bug of the fix,** found by CI in the tutorial: `setsid: wait: No such file or directory`. The launcher's background job for the AOT caches was a child of `setsid`,
which takes the end of any child for a failure. The job now starts from a subshell. `scripts/test-tutorial` covers it.

**Cost.** None.

**Test.** `TenureCommandIT.restartExcludesOtherCommandsUntilItIsInterrupted`.
