# A hot shard spread late, slowly or never

**Found by** the runs on separate machines. Ten machines never spread the hot department, and refused requests from 40,000/s on. With 4 million students, 40 machines refused 8.5% for 37 s.

**Cause.** The triggers needed a rate and a CPU share that a slow machine never reaches. With ten times the data, a split by size had separated the courses from their department, so only single sections could move. A large move is also validated in slices, of which an overloaded loop ran one in each long iteration.

**Fix.** A shard spreads by a lasting skew, or by its loop's CPU time and queue. A separated member moves with its subtree, and slices run for as long as they have waited. [Early spreading](../early-spreading.md) has the figures.

**Cost.** The main job spreads in its first seconds, of which one had a p99 of 67 ms instead of 21, and spread events need about a sixth more CPU. A shard with visits has one more timer each 50 ms.

**Tests.** `SpreadingTest.slowShardSpreadsAtAnyRateThatSaturatesIt`, `lastingSkewSpreadsWhileTheLoopHasTimeToSpare`, `membersWhoseOwnerLivesElsewhereSpreadWithTheirSubtrees`, `burstThatTheLoopCopesWithSpreadsNothing`, `overloadByBatchesSpreadsNothing`, `largeSubtreesLeaveAShardWhileItIsOverloaded` and `subtreesThatAreOftenReadTogetherStayTogether`.
