# An event's time preceded one that it read from a standing copy

**Found by** an independent tester. About 13% of long events committed with a time up to 5.3 s before the one that an owner had stored.

**Cause.** A reader of a standing copy skips the original's shard, which has the write time, and `WriteTimes` ignored system contexts.

**Fix.** The commit that creates a copy carries a time. The original's shard validates it like any other, and the reader's shard records it as the copy's write time.
Barring time readers from copies would have been one line, but puts the owner's shard on the path of all their events.

**The same mistake elsewhere.** A final field can hold the time of the creation. A run that reads a constant and the time claims the header, even if an edge proves the context.

**Cost.** A run that began before its copy was created, and reads the time, runs once more. No format changes.

**Tests.** `EventTimeTest.standingCopyShowsNoLaterTime`, `WriteTimesTest.readerOfAStandingCopyFollowsItsCreation`, `StaleCacheTest.edgeDoesNotOrderTheCreationTimeOfItsOwner`.
