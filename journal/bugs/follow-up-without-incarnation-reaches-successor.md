# A follow-up without an incarnation reaches a context that reused its target's id

Superseded by [A sender always reads its recipients' headers](../recipients-by-incarnation.md).

**Found by** two independent testers. A timer that was scheduled while its target's leader was paused ran on a later context with the same id. So did a retried dead letter of 7e05279.

**Cause.** Such a follow-up stores no incarnation, and accepted every context whose creation time was not after the time in its outbox key. But a creation time is taken when the
creating event starts, which the same outage delays by seconds, and clocks differ. A retry gave the follow-up a new key, with the present time.

**Fix.** The recipient stores the time of sending, which a retry keeps, and format 1 counts as time 0. A context is accepted only with a proof: its creation precedes the sending by more than
an event's deadline plus the difference of two clocks (12 s), or no id of its bucket was deleted since 2 s before the sending. Each of a hash shard's 4,096 buckets now has the time of its last deletion.

**Cost.** A deletion writes one more unit. A follow-up that is sent during an outage to a context younger than 12 s becomes a dead letter if another id of the bucket is deleted before it runs,
and no retry delivers it.

**Rejected.** The margin alone would turn every such follow-up into a dead letter once each bucket has had a deletion. A record for each deleted id would grow without bound.

**Test.** `DeletedRecipientTest`: `timerReachesNoSuccessorWhoseCreationStartedBeforeItWasScheduled`, and the retries in the tests of silent shards and of format 1.
