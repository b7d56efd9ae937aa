# A log segment that a large frame had extended kept its size

**Found by** a developer, while fixing [a torn frame that blocked every start](torn-frame-blocks-start.md). Each frame over 4 MiB could enlarge another file for good, and every start read all of it.

**Cause.** A released segment was reused as it was.

**Fix.** Once the release is durable, `SegmentPool` truncates the file and fills it with zeros. A start does the same to each oversized free segment.
The truncation and a final zero are synced before the frame's header is overwritten, so that after a crash the file is not taken for a foreign one.
Deleting the file instead would look like a lost segment after a crash.

**Cost.** Up to 4 MiB of zeros are written in the background for each oversized frame.

**Test.** `SharedLogTest.extendedSegmentShrinksOnceItsFrameIsReleased` and `crashWhileASegmentShrinksLosesNoRecordAndNoSegment`.
On three real nodes, three events of 9 MB left 9 oversized files, and none remained after the log had turned over.
