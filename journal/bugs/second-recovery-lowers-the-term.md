# A second `recover` lowers the term

**Found by** an independent tester, from the source. Fences and attempt ids assume that a shard's term never falls, but a second `recover`, from an empty replica, started again at term 1,001.

**Cause.** A forced recovery added a constant to the survivor's own term.

**Fix.** It starts a new generation, the high half of the term, which is at least the wall clock's second.

**Test.** `ReplacedDiskTest.secondRecoveryFromAnEmptyReplicaHasAHigherTerm`.
