# A slow or lossy node keeps leading

**Found by** a review, and reproduced by an independent tester. With one of three nodes at a tenth of its CPU, 34% of the requests were refused; with 10% of its packets lost, 8.6%.

**Cause.** Raft replaces only a silent leader, and each shard returned to its preferred leader after 10 s.

**Fix.** Nodes report late timers and gaps in their links, and one that is much worse than the rest hands over, with a backoff that doubles.
[Leaders avoid degraded nodes](../degraded-nodes.md) has the design and the wrong guesses.

**Tests.** `DegradedNodeTest.throttledNodeHandsOver` and `lossyNodeHandsOver`, and `DegradedNodeIT`. The tester's two scripts pass.
