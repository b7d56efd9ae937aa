# HTTP requests of several rounds were late, or failed without a fault

**Found by** an independent tester. A poll gave 502 after 15.1 s when the cluster lost its majority. A poll whose message came after 6 s gave 502 on a healthy cluster.

**Cause.** Each round of a poll, a creation or a deletion had its own 8 to 10 s. The confirmation of the application, on the other hand, was dated from the request's arrival, so after 6 s it had 1 ms.

**Fix.** A request has one deadline, 9.25 s after its arrival, which ends every wait. Each round has its usual timeout within that.

**Tests.** `SlowShardRoutesTest.longPollGetsALateMessage`, `pollEndsInTimeIfThePartitionsFailDuringItsWait` and `creationOfSeveralRoundsEndsInTime`.
