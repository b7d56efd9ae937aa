# Spread contexts returned, and shares merged, during a peak

**Found by** the runs on separate machines. 3,940 contexts returned under full load. A second burst after 37 idle seconds was refused while a counter merged and split again.

**Cause.** Each subtree returned by its own rate, whose bound came from as little as one sampled visit. Many rarely used subtrees together saturate their origin. The steward of a split counter heard of a burst up to 7.5 s late.
Neither run was repeated to confirm that these were its only causes.

**Fix.** All that one shard holds from one origin returns together, and only when it is all but unused. A share reports a burst at once.

**Cost.** Contexts stay spread, and counters split, at lower loads than before.

**Tests.** `SpreadingTest.rarelyUsedSubtreesStayAwayWhileTheirLoadLasts` and `counterStaysSplitForABurstAtTheEndOfAnIdlePeriod`.
