# A look-up returns the outcome of a later call with its expired key

**Found by** an independent tester: a committed withdrawal was looked up as rejected, after its key had expired and been sent again.

**Cause.** A shard answered with the key's stored outcome before it checked the age of the id.

**Fix.** An expired keyed id is answered as expired on arrival. An outcome outlives the ids of all calls that it has answered, so none of them can meet a later one.

**Cost.** An id that is over seven minutes old is expired even if repetitions have kept its outcome.

**Not covered.** A repetition that never reached its shard can be looked up, for eight minutes, as the outcome of a later event with its key. It took no effect itself.
A shard cannot tell it from a lost first call whose retry committed.

**Test.** `IdempotencyKeyTest.lookUpOfAnExpiredCallDoesNotGetTheOutcomeOfALaterOne`.
