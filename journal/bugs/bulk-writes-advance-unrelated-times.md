# Bulk writes starved an unrelated event that read the time

**Found by** an independent tester. Beside about 90,000 timed writes a second to another context of its shard, an event of 1 s was refused in all six calls.

**Cause.** A leader keeps the times of 32,768 written units, and one floor bounded all others. It trailed the clock by 0.4 s, so every longer run was turned back.

**Fix.** There is a floor for each of 1,024 hash buckets of contexts. The written context itself, and one in 1,024 others, still share that bound.

**Cost.** 8 KiB for each shard that a node leads.

**Test.** `RepeatedRunTest.bulkWritesToAnotherContextDoNotAdvanceAnEventsTime`.
