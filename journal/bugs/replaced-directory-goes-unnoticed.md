# A directory that was replaced during its check went unnoticed

**Found by** `DataDirectoryTest.reportsLoss`, which timed out once on a busy machine.

**Cause.** The monitor reads its heartbeat file, and then writes the next number. If the directory was replaced in between, that write made the copy look current,
and the node kept logging to files that no restart would find. The test replaced it after a whole number of intervals, so close to a check.

**Fix.** The file has two numbers, and a check replaces one.

**Rejected.** One descriptor for the read and the write, which misses a copy that overwrites the files in place.

**Cost.** None.

**Test.** `DataDirectoryTest.reportsAReplacementBetweenTheReadAndTheWriteOfACheck`.
