# A valid follow-up becomes a dead letter after an unrelated deletion

**Found by** an independent tester, who saw 1,748 such dead letters under load, with no node fault. Their targets were new and had never been deleted.

**Cause.** This is the cost of [an earlier fix](follow-up-without-incarnation-reaches-successor.md). A follow-up that is sent while its target's shard is silent stores no incarnation.
For a context younger than 12 s, `Recipients.isAddressed` then relies on the time of the last deletion, which all ids with the same deletion key share. A retry gives the same result.

Another tester showed that [renewed deadlines](long-follow-up-misses-in-every-try.md) widen those 12 s to 312 s for contexts that a follow-up of over 2^20 steps creates.
That change stays, since without it some follow-ups never take effect.

**Unfinished attempt.** Each key listed its last eight deleted ids with their own times, in up to 137 bytes. Every deletion rewrites that unit, outside the event's size limit, so by calculation
one event that deletes 150,000 contexts could exceed the largest log entry. Counting those bytes, or a unit for each id, is left to try.

**Still open.** Accepting the follow-up would let it reach a context that reused the id, and a record for each deleted id would grow without bound.

**Test.** `SharedDeletionKeyTest`, an expected failure. With another deletion key, the follow-up is delivered.
