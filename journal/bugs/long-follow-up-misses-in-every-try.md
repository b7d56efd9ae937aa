# A long follow-up missed the cache in every try

**Found by** an independent tester. It computed for 5.5 s, and then merged an entry under `Tenure.getTime()` into a map on another shard. It had not taken effect after 75 s.

**Cause.** Two runs do not fit into one try, and each try has a new time, so the fetched entry was of no use to the next.

**Fix.** A first try whose runs take 4.5 s in total is followed by a long try. If that one's deadline passes during a run, it gives up all access and gets a new deadline, with the same time and seed.
That ends after 300 s or four stale plans. `Recipients` needs a creation time to precede its commit by under 10 s, so a long try adds 300 s to it. `WriteTimes` keeps its entries for as long.

**Failed attempt.** Handing the follow-up to the shard of its miss. With such a map on both shards, it moved between them and had not taken effect after 75 s on three real nodes. It now takes 21 s.

**Cost.** A try can hold a long-run slot for 300 s, and its `getTime()` can be that old at the commit.
For 300 s more, a context that it creates does not count as old, which matters to follow-ups that are sent while that context's shard is silent.

**Tests.** `RepeatedRunTest.longFollowUpThatMissesInEveryTryTakesEffect` and `RenewedDeadlineTest`.
