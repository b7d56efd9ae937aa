# Contexts that a failed coordinator holds

**Found by** a review, from the source and the documents. If a coordinator's shard loses its majority between prepare and decision, the prepared units of healthy shards stay held.
If a third of a shard's events needed them, its unrelated events were throttled too.

**Cause of the throttling.** A window counted those waits as contention, and shrank.

**Fix.** A wait says whether its holder needs a silent shard, and then does not count. This also holds for the waits of other shards' events.

**No fix is possible** for the held units themselves, which stay blocked until that shard returns or is recovered. Take two histories, in which the coordinator's majority is cut off just after a participant's grant:

1. The grant arrived. The event committed, and its client was told. A later read of the unit must return the new value.
2. The grant was lost. The event was refused, and its client was told. The read must return the old value.

Every other node has received the same messages in both, so any answer is wrong in one. A timeout is such an answer.
Asking the other participants, or a surviving replica of the coordinator, would help only where the decision had already reached them. Storing each decision on
further shards would only change which failure blocks. `FailedShardIssueTest.preparedContextIsReadableAfterItsCoordinatorFails` shows it.

A prepared switch is the same case, with a unit that every event reads. The participant receives the same messages whether the switch has committed, and other shards already run
the new version, or has aborted, and they run the old one. Either choice can therefore mix versions. `BlockedSwitchTest` shows it, and passes if the coordinator keeps its majority.

**Cost.** One byte in each notice of a wait. A holder is known to be blocked only after 300 ms.

**Test.** `CongestionIsolationTest.waitsForAFailedCoordinatorAreNoContention`.
