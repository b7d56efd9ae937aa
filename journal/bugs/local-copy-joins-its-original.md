# A copy of a local cluster joins its running original

**Found by** an independent tester: a copy of one node started while the original, grown to three, ran without node 0. The copy's node joined the original, and never started alone again.

**Cause.** A copy had the original's cluster id, ports and tokens. Only a port conflict kept the two apart.

**Fix.** The first command that writes the descriptor at a new path replaces `node.token`, so the nodes of the two refuse each other, whichever starts first.
If the recorded directory still exists, it also replaces the client and admin tokens, so the original's clients cannot write to the copy.

**Cost.** Whoever keeps such a token outside the directory needs the new one. A copy that has already run with an earlier version keeps the original's tokens.

**Rejected.** Checking the original's processes at the start: the copy's descriptor no longer names the original after one run, and the original knows of no copy.

**Test.** `LocalClusterTest.copyGetsItsOwnTokensOnce`.
