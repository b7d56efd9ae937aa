# Contexts move although `--balancer` is `false`

Superseded by [gathering](../gathering.md), which stores each context's origin.

**Found by** a reviewer, in the simulator: two seconds of contention moved 40 contexts from 10 shards to one.

**Cause.** Colocation runs on each shard's leader, and did not consult the option.

**Fix.** The option turns colocation off too.

**Cost.** With `--balancer false`, events that need two contended contexts on different shards are slower: the test's 1,000 events/s are then partly refused as overloaded.

**Still open.** With the balancer, a backlog over many contended contexts still gathers them on one shard, because that is [what drains it](../contention-backlogs.md).
They stay there afterwards, as `ColocationIssueTest` shows, which is expected to fail. A return needs a durable record of each context's origin, because an operator's move looks the same
and a leader's memory ends with its term. It also needs a measure of use, because gathered contexts no longer wait for each other, so a return after a fixed time would repeat the backlog.

| design | objection |
| --- | --- |
| Return every idle context to its hash shard or its owner's | It undoes an operator's moves and the splits of large shards |
| Remember the origins in the leader's memory | Any election, or a handover by the balancer, forgets them |
| A table of origins that each move writes or clears, and a return after some minutes without a claim | It would work, but changes the stored format and every move. Each recurring burst would also repeat its backlog |

**Failed attempts.** Two returns without stored state were built, and each ran once for each case in the simulator. Both move a context to its hash shard, so they serve only `scatter`.

| return | most of the 40 contexts on one shard, 5 minutes later | the same after a restart of each node | slowest event of the next burst |
| --- | --- | --- | --- |
| none | 40 | | 18 ms |
| 20 s after the move, by the leader that started it | 8 | 40 | 723 ms |
| after a minute without a claim, by a leader that has colocated in its term | 8 | 40 | 656 ms |

Either would pass the test without fixing the issue, since a new leader returns nothing. Under a continuous load, the first raised the slowest event from 22 to 669 ms.
The second cannot distinguish an operator's move from a colocation. Neither was kept.

**Test.** `ColocationTest.contendedSequencesStayApartWithoutTheBalancer`.
