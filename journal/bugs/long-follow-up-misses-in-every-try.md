# A long follow-up missed the cache in every try

**Found by** an independent tester. It computed for 5.5 s, and then merged an entry under `Tenure.getTime()` into a map on another shard. It had not taken effect after 75 s.

**Cause.** Two runs do not fit into one try, and each try has a new time, so the fetched entry was of no use to the next.

**Fix.** A follow-up without time to repeat its run is handed to the shard of its miss, where it has a new deadline.

**Remaining.** Late misses of such keys on two other shards, or a stale plan in every try, still cause retries without end for a run of over 4.5 s.
A later deadline would break the bound on an event's duration on which `Recipients` relies.

**Cost.** One hand-down.

**Test.** `RepeatedRunTest.longFollowUpThatMissesInEveryTryTakesEffect`.
