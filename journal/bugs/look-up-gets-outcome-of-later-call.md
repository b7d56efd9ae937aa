# A look-up returns the outcome of a later call with its expired key

**Found by** an independent tester: a committed withdrawal was looked up as rejected, after its key had expired and been sent again.

**Cause.** A shard answered with the key's stored outcome before it checked the age of the id.

**Fix.** An expired keyed id is answered as expired on arrival. An outcome outlives the ids of all calls that it has answered, so none of them can meet a later one.

**Cost.** An id that is over seven minutes old is expired even if repetitions have kept its outcome.

**A second form.** A repetition that never reached its shard has a younger id than the outcome. In the simulator, its look-up got the rejection of a later event, although the first call had committed.
An outcome now keeps the epoch of its creation. If it is too young to rule out a deleted predecessor, and is not a commit of the same call, the look-up is expired.
So is the look-up of a lost first call whose retry was rejected over two minutes later.

**Not covered.** A later commit of the same call is returned, with its result. A shard cannot tell that from a lost first call whose retry committed, or from an event that stayed prepared for minutes.

**Tests.** `IdempotencyKeyTest.lookUpOfAnExpiredCallDoesNotGetTheOutcomeOfALaterOne` and `lostRepetitionIsNotLookedUpAsTheRejectionOfALaterEvent`.
