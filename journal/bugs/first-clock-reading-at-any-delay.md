# Delayed heartbeats set a restarted node's time back

**Found by** reading, and reproduced in the simulator: a restarted node received its first heartbeats 5 s late, took that delay for its own skew, and stopped using its correct clock.

**Cause.** The first reading of a peer was exempt from the limit on the round trip.

**Fix.** No reading is exempt. A node answers a peer's first heartbeat at once, so both still have a reading early.

**Cost.** One more heartbeat for each new peer. Peers whose round trip always exceeds 500 ms never compare clocks.

**Wrong guess.** A first test delivered the late heartbeats together with recent ones, which corrected the time at once.

**Test.** `ClockSkewTest.delayedFirstHeartbeatsShowNoSkew`.
