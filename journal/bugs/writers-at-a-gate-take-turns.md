# Writers at one gate kept yielding to each other

**Found by** a developer, in simulated failovers under `administration`. Requests took 1.3 to 2.6 s.

**Cause.** A writer at a gate gave up an awaited part, and asked for it again at once. Two such writers took turns at a unit that both needed, until 16 yields had admitted each exclusively.
They then outranked everyone at the hot quota. [Not counting those yields](../gates-in-a-failover.md) had made that a livelock.

**Fix.** The writer asks again only once its gate is open, so it gives up each part at most once for a gate. Yields at gates are not counted.

**Cost.** A writer that has yielded needs one more round after the gate has opened. In the simulator that was a tenth of those that waited, and p99 did not change.

**Test.** `SnapshotReadTest.writersAtOneGateDoNotTakeTurnsAtAUnitThatBothNeed`.
