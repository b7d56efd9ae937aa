# The build of an index fills the storage

**Found by** two independent testers. Indexing three or four fields on nodes that were 75% full took them to 200% of their limit, and two of three exited.

**Cause.** Index entries were exempt from the storage limit. Once they counted, a build that did not fit left the cluster full of entries that serve nobody.

**Fix.** At the first `storage full`, the builder erases the entries of the incomplete indexes, and `deploy` fails with that reason and the two remedies.

**Limits.** The new version stays deployed, and other writers can see `storage full` for the moment before the erasure. An estimate before the switch would need the number of contexts with a value, which only the pass itself finds.

**Test.** `IndexDeploymentTest.buildThatExceedsTheStorageLimitFreesItsEntries`.
