# Look-ups with a million matches depose leaders

**Found by** an independent tester. With 20 callers of `Tenure.findContexts` for such a value, 33 to 36 look-ups and up to 294 unrelated writes were `unknown`.

**Cause.** The look-up was one scan without a limit, which began on the event loop, and so was its fetch from another shard.

**Fix.** `IndexChanges` reads pages of 4,096 entries, whose steps send a long look-up to a worker, and refuses it beyond 500,000 matches. It keeps the matches encoded until it has read them all.

**What failed.** Pages alone left 1 or 2 look-ups `unknown` in two of four runs of the tester's script. The matches of the concurrent runs, as objects, caused 5 to 19 full collections on each node, of up to 400 ms.
Moving the event to the shard of the entries did not end the elections. With encoded matches no node had a full collection.

**Limits.** Most look-ups of that script still end at their deadline and not at the limit, and unrelated writes took up to 2.7 s, with three nodes on four busy cores. Leaders still changed about 6 to 18 times in 30 s, and never in the control.
The loops' profile shows the insertion of fetched pages into the cache, which every long remote range shares.

**Cost.** An event with more matches is refused, also if it only reads. A client's look-up has no such limit.

**Test.** `IndexDeploymentTest.lookUpInAnEventReadsItsMatchesInPagesUpToTheLimit`.
