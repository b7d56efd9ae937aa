# Tens of thousands of owners of one member starved the nodes

**Found by** an independent tester, in three of three runs on busy cores. With 35,000 owners, about 85 refreshes made no progress for a minute after the load.
There were 14 to 42 elections, and unrelated writes took up to 9 s or ended `unknown`.

**Cause.** There were two.

- Beyond 16 owners, each new owner sent its own follow-up that refreshes the member's dominators. Each reads every owner. They ran concurrently, missed their deadlines, and started again.
- A refresh missed once for each partly cached owner whose open count it changes, and each miss repeated the run. Even a single refresh then failed try after try.

**Fix.** A member with several owners stores the key of its pending refresh, which is in the outbox of its own shard (`SharedRefreshes`). A change sends none if a guard shows that follow-up still pending.
So the next change replaces one that is lost or a dead letter. A walk from above leaves a member with 16 owners to that follow-up too. The open counts are fetched in one batch.
Stored state needs no migration, since an absent marker is valid.

**Measured** with three nodes on four busy cores, and a load of 35,000 owners:

| load | before | after |
| --- | --- | --- |
| one owner an event, 64 at a time | 2,629 and 2,714 owners in 92 s, with 270 and 264 refusals | all in 29 s, with no refusal; the outbox was empty 5 s later |
| 200 an event, 8 at a time | 28,600 in 60 s, with 32 refusals and 32 changes of leader; unrelated writes took up to 5.9 s | all in 3.8 s, with neither; up to 0.15 s |

No run before the fix reproduced the tester's `unknown` outcomes.

**Cost.** Concurrent changes of one member's owners conflict on the marker whenever no refresh is pending.

**Limits.** A refresh is still linear in the owners. While hundreds of owners arrive each second, it misses its deadline and is retried, with a warning. An event shares the refreshes of at most 256 members.

**Tests.** `RedundantRefreshTest` and `SharedRefreshTest`.
