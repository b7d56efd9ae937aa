# A move's destination reboots while its source is down (open)

**Found by** the simulator, in seed 514 of the registration workload. The source of a replica move was lost just after the destination's promotion was appended, and the destination then lost power.

**Cause.** The uncommitted membership has four voters, so the two verified ones are no majority, and the destination cannot be verified without the source.
It is a case of [a restart beside a dead node](clean-restart-beside-a-dead-node.md). The destination still takes itself for a learner, and reports no problem.

**No fix has been tried.** The simulated operator declares the disks intact, as in the other cases, after which the seed passes. It had counted only the committed voters.

**Test.** `RebootBesideDeadNodeTest` has the case without a move.
