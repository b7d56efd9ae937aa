# The repair of an index lists a duplicate twice

**Found by** a model test of deployments and recoveries: `deploy` and `recover` counted two duplicates for one pair.

**Cause.** If only the context with the larger id had an entry, each of the two found the other's entry first.

**Fix.** Both describe the pair in the same words, and the command omits a repetition. It keeps its lines in memory for that.

**Test.** `IndexDeploymentTest.repairListsADuplicateOnceWhicheverContextHasAnEntry`.
