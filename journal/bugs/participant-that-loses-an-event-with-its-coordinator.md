# `recover` omits a participant that lost an event together with its coordinator

**Found by** an independent tester. An event wrote three shards, and its coordinator and one participant lost it. `recover` listed only the coordinator's part.

**Cause.** The rings of those two were equal. The audit looked in the other participants' rings only if the coordinator was not written.

**Fix.** It does so whenever the coordinator lacks the event.

**Cost.** One more read of each such ring. If that has overwritten records, the line says "may or may not have its part".

**Test.** `PartialEventTest.participantThatLosesAnEventWithItsCoordinatorIsReported`.
