# Results that are kept for idempotency keys stop nodes

**Found by** an earlier review: keyed reads of 100 KB made a node exit after 1,500 to 7,559 of them, and again at each restart.

**Cause and fix.** Stored outcomes were not counted. They now [have a limit](../idempotency-keys.md), beyond which keyed requests are refused.
The script passes, with all three nodes running.

**Test.** `StorageLimitTest.keyedOutcomesAreBoundedAndKeptUntilTheyExpire`.
