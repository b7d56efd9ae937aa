# A follow-up that reached its time limit on a stale cache became a dead letter

**Found by** a developer, from the source, and reproduced only in the simulator.

**Cause.** A run that lasted 9 s was abandoned without a footprint, so nothing validated what it had read. `FollowUpScheduler` stored the dead letter although the code would end on the current state.

**Fix.** The run is aborted at the limit, and a new attempt validates and confirms its reads. If they are stale, the corrections reach the cache and the follow-up is retried.
That attempt has no effects, because `Recipients` relies on no event committing after its deadline.

**Limits.** Two cases still make a dead letter without valid reads, since a retry could otherwise never end:

- The sixteenth run of one follow-up that reaches the limit with stale reads or a cache miss. Endless code that reads a frequently written unit is always stale after 9 s.
- A run that stays in one library call for 9 s more. It yields no footprint, and each retry would lose another thread.

**Cost.** Endless code on frequently written state becomes a dead letter after about 170 s, not 18 s. While a shard that it read is silent, it is retried.

**Wrong guesses.** That the step limit has this fault too: see `LongFollowUpTest.stepLimitOnAStaleCacheCausesNoDeadLetter`.
And that the first test showed the bug. It still failed after the fix, because cache warming had replaced its stale copy, so its dead letter was right. It now holds those messages.

**Rejected.** Evicting the cached contexts and retrying until a run has fetched all that it read. Other events refill the cache, so an endless follow-up might never become a dead letter.

**Tests.** `StaleTimeLimitTest`. `RepeatedOverrunTest` is expected to fail at the sixteenth run.
