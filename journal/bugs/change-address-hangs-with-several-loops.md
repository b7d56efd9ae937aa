# `change-address` hung on a node with several loops

**Found by** an independent tester. With 8 loops the command printed a `RejectedExecutionException` and never ended.

**Cause.** All copies shared one event loop. The log of the first went on preallocating after its disk was closed, the exception stopped the event loop, and the next
copy waited for a sync for ever. With the two small loops of the existing test, the command ended before the timer.

**Fix.** Each copy has its own event loop, which is closed before its disk. A stopped event loop fails the command.

**Cost.** None.

**Test.** `LoopsIT.addressChangeOutlastsTheTimersOfTheFirstLoopsLog`.
