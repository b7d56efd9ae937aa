# A hot shard spread late, slowly or never

**Found by** the runs on separate machines. Ten machines never spread the hot department, and refused requests from 40,000/s on. With 4 million students, 40 machines refused 8.5% for 37 s.

**Cause.** The triggers needed a rate and a CPU share that a slow machine never reaches. A large move is validated in slices, of which an overloaded loop ran one in each long iteration.

**Fix.** One trigger by the loop's CPU time and queue, slices for as long as they have waited, and moves at a fixed pace. [Early spreading](../early-spreading.md) has the figures.

**Cost.** A loop that stays over 70% busy spreads too, and spread events need about a sixth more CPU. A shard with visits has one more timer each 50 ms.

**Tests.** `SpreadingTest.slowShardSpreadsAtAnyRateThatSaturatesIt`, `largeSubtreesLeaveAShardWhileItIsOverloaded` and `subtreesThatAreOftenReadTogetherStayTogether`.
