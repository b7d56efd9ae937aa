# A follow-up's repeated run becomes a dead letter within its time limit

**Found by** an independent tester, from the source, and reproduced in the simulator. A long try missed the cache after 4 s, and its repeated run needed 6 s. It became a dead letter, although the limit for a run is 9 s.

**Cause.** The runs of a try share one deadline of 9 s, and a run that had lasted 4.5 s at that deadline counted as too long. A stale plan or a wait for a worker starts a run late in the same way.

**Fix.** At the deadline the try releases its access and can no longer commit, but such a run continues. Only one that reaches 9 s makes a dead letter. If it ends sooner, the follow-up is retried.

**Cost.** A refused try can keep its worker and its long-run slot for up to 4.5 s more, and the timeout of a hand-down grows by as much. A follow-up whose runs together exceed 9 s in every try is retried without end.

**Rejected.** A threshold near 9 s at the deadline would retry for ever an endless run that always starts late. A later deadline would break the bound on an event's duration on which `Recipients` relies.

**Superseded.** Those endless retries were reproduced, and a long try's [deadline is now renewed](long-follow-up-misses-in-every-try.md) instead.

**Test.** `LongFollowUpTest`: `repeatedRunWithinTheTimeLimitTakesEffect`, with `repeatedRunBeyondTheTimeLimitBecomesADeadLetter` as its control. The first version read a context that was already cached, and reproduced nothing.
