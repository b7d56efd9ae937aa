# A shard with a reachable leader was said to have no majority

**Found by** CI, twice, on a saturated machine. `AdmissionIT.fullShardRefusesAsOverloadedAndThenServesAgain` waited three minutes for a refusal as `overloaded`.

**Cause.** A coordinator called a shard's backlog `no majority` after one second without a commit message from it, although its leader answered every query. The test passed only if it filled
the window within about that second. The failed run recorded no reasons; a copy of the test that printed them showed this in three of ten repetitions.

The first guess was cache warming, which the failed run's small logs ruled out: nothing had committed. It is a second race all the same. After an idle 1.5 s, the member was cached, no fetch was held, and every event committed.
`ChainIT.chainHoldsNoAccessWhileItHops` made the same assumption.

**Fix.** The reason is `no majority` only if the search for the leader has failed, and otherwise `overloaded`. That holds for prepares, fetches and hand-downs.
Both tests now drop the pages of cache warming from before they create their contexts. Their assertions, load and limits are unchanged.

**Cost.** None.

**Test.** `SilentShardReasonTest`.
