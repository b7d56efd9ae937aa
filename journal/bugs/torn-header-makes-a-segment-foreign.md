# A torn first frame made a log segment foreign for good

**Found by** a developer's simulated crash test, whose assertion was at first narrowed instead. The file was never used or shrunk again. No record was lost.

**Cause.** A file without an intact frame was recognized by its exact size, or by a header of this log. A torn write can take both.
In the test, the write's padding to 4,096 bytes lengthened a segment of 1,024, and a power loss tore the header. The default capacities are whole blocks,
so there it takes a frame that exceeds the segment and loses its first sector.

**Fix.** Padding does not count as another size, and an extended file whose first sector is still zeros is a free segment.
An extended file stays foreign if its header is torn within a sector, since nothing tells it from a user's file.

**Cost.** A user's file is overwritten if it has the name of one of the next segments, exceeds its capacity, and starts with 512 zeros.

**Test.** `SharedLogTest.crashWhileASegmentShrinksLosesNoRecordAndNoSegment`, which allows no foreign file, and `segmentIsReusedIfALargeFrameLostItsFirstSector`.
