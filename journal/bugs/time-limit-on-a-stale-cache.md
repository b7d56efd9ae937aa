# A follow-up that reaches its time limit on a stale cache is a dead letter

**Found by** a developer, from the source, and reproduced only in the simulator. **Open.**

**Cause.** A run that lasts 9 s is abandoned without a footprint, so nothing validates what it read. `FollowUpScheduler` stores the dead letter although the code would end on the current state.

**Wrong guess.** That the step limit has this fault too. The second try plans that dead letter under the guards of its reads: `LongFollowUpTest.stepLimitOnAStaleCacheCausesNoDeadLetter`.

**Rejected, untried.** Evicting the cached contexts and retrying until a run has fetched all that it read. Other events refill the cache, so an endless follow-up might never become a dead letter.

**To try.** Interrupt the run at the limit, and plan its dead letter as for the step limit, in an attempt with a new deadline.

**Test.** `StaleTimeLimitTest`, which is expected to fail.
