# `move context` of a large, busy context missed its deadline

**Found by** an independent tester, for whom four of six such moves failed. In the simulator, a context of 20,000 entries that was written every 20 ms did not move if each run took 500 ms.

**Cause.** The move's first plan is stale, and its repetition has to fetch the changed ranges. It counted as stuck meanwhile and gave up its access, so the next plan was stale too.
The stuck timeout doubles, but not often enough within 9 s.

**Fix.** An operator's move has exclusive admission, like one for colocation. It then needed 6 runs, where one with runs of 300 ms had needed 24.

**Second cause.** Under the tester's load, four of five moves still failed. A trace showed hundreds of fetches of one member each: the run ended at the first member for which it missed the cache.
It now continues with the other members of that depth, so one fetch covers all. Doing so only while selecting the members, or only while moving them, was not enough.

**Cost.** The context's events wait for the whole repetition, also if the move then misses its deadline.

**Test.** `BusyContextMoveTest`.
