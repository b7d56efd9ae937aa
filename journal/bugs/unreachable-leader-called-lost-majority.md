# A leader behind two relays is reported as `no majority`

**Found by** following up an unconfirmed report, and reproduced in the simulator. A client reached one of three nodes, whose link to the leader was cut too.
After 6 s, its requests were refused as `no majority`, although the shard had one.

**Cause.** A client uses [one relay](endpoint-at-cut-link.md), and gave that reason for every leader that it could not reach.

**The first fix** changed the reason if a replica had answered the last query without waiting for a majority. It missed a client that no replica answers in time,
because all are behind two relays or [its link is saturated](saturated-uplink-leaves-outcomes-unknown.md). It also missed coordinators, as simulated chains of four and five nodes showed.

**Fix.** Clients and coordinators report `no majority` only if the replicas that last answered were all waiting for one. Otherwise the reason starts with `deadline exceeded`.
The requests are refused at the same times as before.

**Cost.** A shard whose replicas are all down is reported as `deadline exceeded` too. Four tests that expected `no majority` from silence now expect that.

**Unchanged.** If the only reachable replica is itself cut off from the others, the reason is `no majority`, although they may have a leader. That replica cannot tell this from their crash,
and the documented early refusal requires it.

**Tests.** `EndpointAtCutLinkTest.leaderBehindTwoRelaysIsNotReportedAsALostMajority` is that of the first fix. `replicasBehindTwoRelaysAreNotReportedAsALostMajority`,
`SilentShardReasonTest.leaderThatNoRelayReachesIsNotSaidToLackAMajority` and `SaturatedUplinkTest.noOutcomeReportsALostMajority` fail without the second.
On three real nodes, pausing two gave `no majority`, and pausing all gave `deadline exceeded`. The chains ran only in the simulator.
