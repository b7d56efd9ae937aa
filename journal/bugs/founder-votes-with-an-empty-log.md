# A founder of an added shard voted with an empty log

An independent review found it in ff4bd826, minutes after that commit; no release had it. 4,950 simulator seeds had passed.

**Cause.** A process that was polled before a shard existed counted its replica as new, and voted without asking the others. Nothing tied the poll to the process.
A node with an old disk that received one delayed poll and one stale map elected a lagging replica, and an acknowledged write was truncated.

**Fix.** 2301987a verifies every founder again. A shard whose founder is lost is now [proposed again](../adding-shards.md#proposals).

**Test.** `StaleFoundingTest`.
