# Contexts move although `--balancer` is `false`

**Found by** a reviewer, in the simulator: two seconds of contention moved 40 contexts from 10 shards to one.

**Cause.** Colocation runs on each shard's leader, and did not consult the option.

**Fix.** The option turns colocation off too.

**Cost.** With `--balancer false`, events that need two contended contexts on different shards are slower: the test's 1,000 events/s are then partly refused as overloaded.

**Still open.** With the balancer, a backlog over many contended contexts still gathers them on one shard, because that is [what drains it](../contention-backlogs.md).
They stay there afterwards, as `ColocationIssueTest` shows, which is expected to fail. No return has been built. It needs a durable record of each context's origin, because an operator's move looks the same
and a leader's memory ends with its term. It also needs a measure of use, because gathered contexts no longer wait for each other, so a return after a fixed time would repeat the backlog.

| design, none of them built | objection |
| --- | --- |
| Return every idle context to its hash shard or its owner's | It undoes an operator's moves and the splits of large shards |
| Remember the origins in the leader's memory | Any election, or a handover by the balancer, forgets them |
| A table of origins that each move writes or clears, and a return after some minutes without a claim | It would work, but changes the stored format and every move. Each recurring burst would also repeat its backlog |

**Test.** `ColocationTest.contendedSequencesStayApartWithoutTheBalancer`.
