# An idle node ran out of memory

**Found by** an independent tester, whose node failed inside the census of [cache warming](../../docs/protocol.md#cache-warming). The script was lost, so the fix follows from the
reported line, and was not rerun on real processes.

**Cause.** A census retained a key object for each context of every class below a count. Nothing bounded the number of classes or the length of the ids, and the storage
limit does not count those copies. The previous census was also retained during the next scan.

**Fix.** The censuses of a loop share half the size of its cache. Beyond that, the largest classes are only counted. A scan releases the previous keys first.

**Cost.** Fewer contexts may be warmed.

**Test.** `ShardInventoryTest.largestClassesAreOnlyCountedBeyondTheByteLimit`.
