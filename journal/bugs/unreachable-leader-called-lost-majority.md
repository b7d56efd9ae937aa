# A leader behind two relays is reported as `no majority`

**Found by** following up an unconfirmed report, and reproduced in the simulator. A client reached one of three nodes, whose link to the leader was cut too.
After 6 s, its requests were refused as `no majority`, although the shard had one.

**Cause.** A client uses [one relay](endpoint-at-cut-link.md), and gave that reason for every leader that it could not reach.

**Fix.** If a replica has answered the last query without waiting for a majority, the reason starts with `deadline exceeded`. The requests are still refused.
A client that reaches no such replica, directly or through one relay, cannot tell the two cases apart, and still reports `no majority`.

**Test.** `EndpointAtCutLinkTest.leaderBehindTwoRelaysIsNotReportedAsALostMajority`.
