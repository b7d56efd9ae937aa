# A timer waited for an unrelated shard

**Found** during the work on [follow-ups far from their targets](follow-ups-far-from-their-targets.md). A context's timer for itself did not fire while the shard of the
request's idempotency key had no majority.

**Cause.** A timer was stored on the shard that coordinated its sender.

**Fix.** It is stored on the shard of the event's routing context, whichever shard coordinates. Its id already named its shard, so no format changed.
The coordinator stores it only if that shard is silent.

**Failed attempt.** Preferring the target's shard, if the event used the target, made the event start again and withdraw its staged plan whenever that shard was briefly silent. `SimulatedBackupTest` showed it.

**Still open.** A timer for a context on another shard waits while the routing context's shard has no majority. Nor does a timer move with its target.
Exactly one of a timer's run and its cancellation may commit, so two shards that cannot reach each other cannot both decide. Storing every timer with its target would
refuse the sender's cancellations while the target's shard is down. `FailedShardIssueTest.timerFiresAfterItsSendersShardFails` is expected to fail.

**Cost.** The timer of a request with an idempotency key travels in a prepare.

**Tests.** `FailedShardIssueTest.timerFiresAfterItsSendersCoordinatorFails` and `timerOfAnotherContextFiresOrIsCancelledAfterItsSendersCoordinatorFails`.
