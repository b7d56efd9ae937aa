# A directory of an unreleased build fails with a decoding error

**Found by** a review. A start on a directory that 2bd50ca or 8df9e57 had written exited with `MalformedDataException`.

**Cause.** The cluster map gained a field before the first release, and kept format version 1.

**Fix.** A map of version 1 that has a valid checksum and does not parse stops the start, which names the file and its origin. Those builds were never released, so their layout is not read.

**Test.** `DirectoryIdentityTest.directoryOfAnUnreleasedLayoutIsRefusedWithItsOrigin`.
