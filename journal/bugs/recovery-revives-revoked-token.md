# A recovery made a revoked token valid again

**Found by** an independent tester.

**How it showed.** After `recover` had lost a revocation on one shard, the token committed on 16 of 60 accounts. If that was shard 0, the advised `tokens list` made it valid on all 60.

**Cause.** A recovery had no step for tokens. Every edit, and so every listing, copied shard 0's list over the others.

**Fix.** An edit copies nothing, and a listing writes nothing. Each shard records revocations, and `TokenRepair` merges them before a recovered shard serves. See [the decision](../revocations.md).

**Cost.** One unit on each shard for each revoked token, for good. If every shard is recovered, a token whose creation one of them has lost is gone.

**Tests.** `RevocationTest`.
