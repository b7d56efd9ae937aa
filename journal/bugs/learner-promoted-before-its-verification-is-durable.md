# A learner is promoted before its verification is durable

**Found by** the simulator. One of three voters was lost for good, and its replacement was killed just after its promotion. The two intact voters never elected a leader.

**Cause.** The learner reported itself verified before that record was synced, and so restarted unverified. The group now had four voters,
so it needed the new one's vote, and the new one needed an answer from the dead one.

**Fix.** A follower reports that it is verified only once the record is durable.

**Cost.** A promotion waits for one more sync, and for the next reply.

**Test.** `MembershipChangeTest.learnerThatLosesItsUnsyncedVerificationBlocksNoElection`.
