# Outcomes rested on a cached header that the run did not claim

**Found by** independent testers, in three forms:

- After `--drop` of a subclass, `findContext` of a deleted instance's id was rejected on every retry.
- A recursive deletion threw `has header null` for a member whose id was cached as unused. Timers became dead letters.
- A list that was assigned null and then declared `final` stayed non-null for 115 of 150 purchases.

**Cause.** Opening a context claimed nothing, and each caller had to remember `claimHeader`. The first two threw before anything had claimed the header.
The third read the layout mask of a header that an edge had only proven to exist.

**Fix.** [Opening a context claims it](../opening-claims-the-header.md). The level and the layout mask, which change within an incarnation, are read by methods that claim the header.

**The same mistake elsewhere.** A follow-up's check of its recipients and the lowering of levels read unclaimed headers. A cached final record could keep a member
whose purge had finished, and an event could store that again; such a member is discarded when it is read.

**Cost.** An event that opens a final collection of its target, and reads none of its units, claims the target's header.

**Tests.** `StaleHeaderTest` (also for the erased member), `StaleCacheTest.recursiveDeletionReachesAMemberWhoseIdIsCachedAsUnused`.
