# `move context` of a large, busy context missed its deadline

**Found by** an independent tester, for whom four of six such moves failed. In the simulator, a context of 20,000 entries that was written every 20 ms did not move if each run took 500 ms.

**Cause.** The move's first plan is stale, and its repetition has to fetch the changed ranges. It counted as stuck meanwhile and gave up its access, so the next plan was stale too.
The stuck timeout doubles, but not often enough within 9 s.

**Fix.** An operator's move has exclusive admission, like one for colocation. It then needed 6 runs, where one with runs of 300 ms had needed 24.

**Cost.** The context's events wait for the whole repetition, also if the move then misses its deadline.

**Test.** `BusyContextMoveTest`.
