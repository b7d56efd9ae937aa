# Tests that name a placement no longer compiled

**Found by** an independent tester, who built the first release's example tests against the current jars. The B+ tree's failed on the import of `PlacementPolicy`.

**Cause.** The enum moved to `dev.tenure.core.map` when the core was split, so that a client needs none of the placement code. Nobody noticed that `@TenureTest` exposes it.

**Fix.** The changelog has the upgrade step. Moving it back was rejected: the package would span two artifacts, and the cluster map would depend on a higher layer.

**Cost.** Users change one import.

**Test.** None, since no code changed. `BPlusTreeTest` uses the new import.
