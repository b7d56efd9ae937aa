# Contexts move although `--balancer` is `false`

**Found by** a reviewer, in the simulator: two seconds of contention moved 40 contexts from 10 shards to one.

**Cause.** Colocation runs on each shard's leader, and did not consult the option.

**Fix.** The option turns colocation off too.

**Cost.** With `--balancer false`, events that need two contended contexts on different shards are slower: the test's 1,000 events/s are then partly refused as overloaded.

**Not changed.** With the balancer, a backlog over many contended contexts still gathers them on one shard, because that is [what drains it](../contention-backlogs.md).

**Test.** `ColocationTest.contendedSequencesStayApartWithoutTheBalancer`.
