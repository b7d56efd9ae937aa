# A full cluster refused to delete a context that shares a member

**Found by** an independent tester. The refusal itself advised deleting data.

**Cause.** Removing an edge to a shared member sends the runtime's own follow-up that refreshes dominators. The owner's shard counted it as growth, and it is larger than the removed entry.

**Fix.** Those follow-ups, and the dominance units that they write, do not count. Both are exempt so that the follow-ups finish on a full shard, and cannot accumulate there.

**CI failure.** The first version called the execution package from the commit package, and `ArchitectureTest` failed in every run. It now goes through the leader's hooks.

**Cost.** A full shard can grow by one small unit for each context.

**Test.** `StorageLimitTest.fullShardDeletesContextsThatShareAMember`.
