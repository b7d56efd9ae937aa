# Look-ups with a million matches depose leaders

**Found by** an independent tester. With 20 callers of `Tenure.findContexts` for such a value, 33 to 36 look-ups and up to 294 unrelated writes were `unknown`.

**Cause.** The look-up was one scan without a limit, which began on the event loop, and so was its fetch from another shard.

**Fix.** `IndexChanges` reads pages of 4,096 entries, whose steps send a long look-up to a worker, and refuses it beyond 500,000 matches. In the tester's script, 1,501 of 1,501 unrelated writes then committed, and nothing was `unknown`.

**Cost.** An event with more matches is refused, also if it only reads. A client's look-up has no such limit.

**Test.** `IndexDeploymentTest.lookUpInAnEventReadsItsMatchesInPagesUpToTheLimit`.
