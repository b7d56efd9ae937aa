# A request's timeout started when the loop read it

**Found by** a review of the unknown outcomes on starved nodes.

**Cause.** The time that a request or a hand-down had waited in the node's input did not count, so the node could still run it when its client gave up.

**Fix.** The deadline counts from the arrival in the process. The time in a socket is still unknown.

**Cost.** One reading of the clock for each request, and a request that has waited for its whole timeout is refused although it might have committed.

**Tests.** `RequestArrivalTest`, `EventLoopTest.inputDelayCountsFromThePostingAndOnlyWithinInput`.
