# A torn frame blocks every start

**Found by** an independent tester, who killed a node 19 MB into a frame whose values repeated the integer 1. Each later start served nothing for the 60 s that the tester waited.

**Cause.** After an invalid frame, recovery searches for a later one at every offset. With no earlier frame in the segment, it has no log id to compare, so it computed
a checksum of 16 MiB at 650,000 offsets. The file was then taken for a foreign one, was never overwritten, and was searched again at each start.

**Fix.** After the first wrong checksum, the search derives each checksum from those of two prefixes, in constant time (`ChecksumIndex`). It accepts the same frames as before.
A start also frees a file that begins with a header of this log, once the log no longer needs that frame.

**Rejected.** Filtering by the log id of the other segments leaves an upgraded directory exposed, because every frame of format 1 has the same id. A budget for the search could miss
the frame that tells damage from a torn tail.

**Cost.** One more pass over a segment that has an invalid frame.

**Test.** `SharedLogTest.findsAFrameAfterAValueThatResemblesHeaders`, `segmentWithALargeTornFrameIsReusedOnceThatFrameIsReleased` and `checksumIndexAcceptsExactlyTheIntactBlocks`.
