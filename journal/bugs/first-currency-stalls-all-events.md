# The first use of a currency stalled every event

**Found by** an independent tester. With 200 context classes that have `Object` fields, unrelated events waited over a minute.

**Cause.** Recording the rules creates a new runner, for which `ClassLevels` took time in the fourth power of the class count.

**Fix.** It computes each edge once, and the closure with bit sets. The levels are the same.

**Test.** `LargeApplicationTest`.
