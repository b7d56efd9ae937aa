# Exclusive events at a stale or unavailable dominator

**Found by** a review, in the simulator: five minutes after an adoption, 4 of 6 exclusive events still queued at the old dominator. An independent tester suspected from the source
that such an event is refused while shard 0 is down, if it has no closed ancestor. It was.

**Cause.** The path to the dominator came from the cache and had no guard, so nothing corrected it. The turn was also required, although only progress depends on it.

**Fix.** The cached contexts of the path are fetched again for each admission. If a shard on the path or at the dominator is silent, the event runs without the turn, and keeps its rank.

**Cost.** One more round trip for an exclusive event whose path leaves its node.

**Tests.** `DominatorTest.exclusiveEventsQueueAtTheCurrentDominator` and `UnneededShardTest.exclusiveEventDoesNotWaitForItsTurnThere`.
