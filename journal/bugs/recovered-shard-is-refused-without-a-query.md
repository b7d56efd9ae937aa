# A shard that had recovered was refused as unreachable, without a query

**Found by** seed 417 of `lists` at 224a38ed. Other changes had only shifted the seeds; the rule is older.

After a shard has been silent for 4 s, an event waits only 400 ms for it, which allowed for two leader queries 200 ms apart.
But one answer of the former leader came 81 ms late, so the router took it for a backlog and asked once a second. The query to the new leader was lost.
All faults then ended, and for 460 ms the coordinator refused events as `has no reachable leader` without having asked anybody.

| option | verdict |
| --- | --- |
| Ignore the lag of a replica that does not lead | Starved nodes answer late during elections too, and the real leader can lag just as well |
| Query at once when the lag ends | Fixes this seed, and leaves the second between two queries |
| Refuse only once a query has been sent since the event began to wait, and has had its interval | Chosen. The loss of a majority already needs such a confirmation. The wait is unchanged without lag, and at most 2 s with it |

**Test.** `RoutingTest.shardIsUnreachableForARequestOnlyOnceItsReplicasWereQueriedAgain`.
