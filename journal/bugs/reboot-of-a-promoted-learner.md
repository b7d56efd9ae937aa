# A move's destination reboots while its source is down (open)

**Found by** the simulator, in seed 514 of the registration workload. The source of a replica move was lost just after the destination's promotion was appended, and the destination then lost power.

**Cause.** The uncommitted membership has four voters, so the two verified ones are no majority, and the destination cannot be verified without the source.
It is a case of [a restart beside a dead node](clean-restart-beside-a-dead-node.md). The destination still took itself for a learner, and reported no problem.

**Fixed in part.** The wait remains, but an unverified replica now names the node that it awaits if it is a voter in the most recent log that it has heard of.
The simulated operator declares the disks intact, as in the other cases, after which the seed passes. It had counted only the committed voters.
A reviewer found that first change too wide, since any uncommitted entry satisfied it. The operator now acts only on the learner's own report.

**Why the two verified voters cannot vouch for the destination.** Call them A and B, the source S and the destination D. The promotion may have committed on S, D and A without A learning of it.
If the goal then changed, S as leader may have removed A, and committed that entry and later events with D alone. A and B would look exactly as they do now, and only S or D's real disk has those events.
Excluding that run takes joint majorities for commits and elections in every membership step. That was not built: it changes the safety argument of every move, for two faults within one round trip.

**Tests.** `MissingMemberTest.rebootedLearnerWhosePromotionIsUncommittedNamesTheNodeThatItAwaits`. `RebootBesideDeadNodeTest` has the cases with and without a move, both expected to fail.
It also applies the first rule of the simulated operator, which is expected to fail, and the current one, which passes.
