# A timer waited for an unrelated shard

**Found** during the work on [follow-ups far from their targets](follow-ups-far-from-their-targets.md). A context's timer for itself did not fire while the shard of the
request's idempotency key had no majority.

**Cause.** A timer was stored on the shard that coordinated its sender.

**Fix.** It is stored on the shard of the event's routing context, whichever shard coordinates. Its id already named its shard, so no format changed.
The coordinator stores it only if that shard is silent.

**Failed attempt.** Preferring the target's shard, if the event used the target, made the event start again and withdraw its staged plan whenever that shard was briefly silent. `SimulatedBackupTest` showed it.

**Still open.** A timer for a context on another shard waits while the routing context's shard has no majority. Nor does a timer move with its target.
No placement serves both shards. Cut them apart before the timer is due: the target's shard receives the same messages whether or not the sender then cancels it.
If it fires the timer alone, a cancellation that returned true is followed by the run. So either the run or the cancellation must wait, and storing every timer with its target would only
refuse the sender's events that cancel, and still leave a timer with the sender if the target's shard is silent. A copy on both shards would need the same agreement.
`FailedShardIssueTest.timerFiresAfterItsSendersShardFails` is expected to fail.

**Cost.** The timer of a request with an idempotency key travels in a prepare.

**Tests.** `FailedShardIssueTest.timerFiresAfterItsSendersCoordinatorFails` and `timerOfAnotherContextFiresOrIsCancelledAfterItsSendersCoordinatorFails`.
