# `recover` lists intact events as partial

The limit of an interrupted `recover` is superseded by [the stored report](../stored-recovery-report.md).

**Found by** an independent tester: of 210 events listed as partial, 62 had all their writes. An operator who corrected them would apply half of a transfer twice.

**Cause.** A coordinator also records an event that writes only other shards, and `PartialEventAudit` took each lost record for a lost part. It also listed an event once for each participant.

**Fix.** If the shard lost only the decision, the audit looks for the event in the ring of each written shard, and reports those that lack it. If that ring has overwritten records, the line says "may or may not have its part".
Each event is listed once for each shard that lacks it, and not at all if every written shard does.
The first fix still listed such an event if its unwritten coordinator had kept the record, and its test accepted that, which a reviewer found too weak.

**Rejected.** Omitting all such events: a participant aborts one whose decision was lost before it arrived.

**Limits.** The count of events that are too old to be named can still include intact events, and one event several times.
A `recover` that is interrupted between two of its writes of rings can list an event that is lost whole when it is repeated.

**Cost.** `recover` reads each affected ring up to twice more.

**Tests.** In `PartialEventTest`, `intactEventIsNotReportedIfItsCoordinatorLosesOnlyTheDecision` and `eventWithTwoParticipantsIsReportedOnce` fail without the fix.
`exactlyThePartialOnesOfConcurrentEventsAreReported` checks that exactly the partial events are listed. No test produces the "may or may not" line.
