# The balancer undid a move before it took effect

**Found by** CI on a busy machine, in two of two runs: in `LoopsIT`, `move leader` failed with "its preferred leader changed meanwhile".

**Cause.** A move leaves the cluster uneven, and the controller's next sweep, a fraction of a second later, moved the same shard back.
The command succeeded only if it read the status in between. `move replica` had the same race.

**Fix.** After an operator changes an assignment, the controller plans only repairs, until 10 s after the last replica has stopped moving.

**Cost.** Balancing starts up to 10 s later after a move. A new controller does not inherit the pause.

**Test.** `ElasticityTest.balancerUndoesAnUnevenMoveOnlyAfterItHasTakenEffect`.
