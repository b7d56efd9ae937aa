# A dead learner blocks the restart after a power loss

**Found by** an independent tester. The destination of a move failed for good, and then the three voters lost power. They returned intact and elected no leader.

**Cause.** A rebooted replica awaited every member and every host in its map, since a forgotten membership may have promoted a learner.

**Fix.** The fence that lets 4 of 5 replicas resume covers it: after 2 s, the two other voters are a majority. A separate rule for learners was written first,
and removed when its test passed without it. A group of one or two voters still waits, or needs `recover --disks-intact`, since a promoted learner and one old disk would be a majority.

**Test.** `MissingMemberTest.allVotersResumeAfterAPowerLossWithoutTheDestinationOfAMove`. The tester's script passes.
