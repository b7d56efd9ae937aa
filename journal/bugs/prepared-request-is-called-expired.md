# A request that is still prepared is looked up as expired

**Found by** a reviewer, as a lead, and reproduced in unit tests. A request was handed down, and its coordinator's decision took minutes. After two minutes with a key, or eight without,
the look-up said `expired`, although a later one returned the commit. If the attempt was aborted, a keyed request stayed `expired`.

**Cause.** The check for expiry ignored a prepared attempt's hold on the outcome. And the shard forgot a request whose refusal it could not log within one deadline.

**Fix.** A look-up gets no answer while the outcome is held. A keyed request stays pending until the decision, and is then refused if it was aborted. Its outcome has the epoch of its admission,
so that it does not count as the successor of a deleted one.

**Not covered.** A keyed id that is over seven minutes old is [always expired](look-up-gets-outcome-of-later-call.md). So is one over two minutes old whose attempt is aborted after its own shard has changed its leader.

**Tests.** `ExactlyOnceTest.preparedRequestDoesNotExpireAtANewLeader`, `preparedKeyedRequestDoesNotExpireAtANewLeader` and `keyedRequestThatIsAbortedAfterFourMinutesIsLookedUpAsRefused`.
