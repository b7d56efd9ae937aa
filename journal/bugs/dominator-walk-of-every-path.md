# A dominator refresh that walked every path

**Found by** two independent testers. One event gave an owner to the top of 2,413 contexts in which four parts of each assembly share the next. After 60 s,
34,000 to 52,000 background events were pending, and no timer of that shard fired.

**Cause.** The walk remembered visited members only within one event of 64 tasks, so it followed each path: up to 4^12 here.

**Fix.** A context counts the changes of its owners. A context with several owners and possible members stores a digest of its ancestors and their counts,
and a walk stops there if the digest is unchanged. Concurrent walks merge, and stored tasks keep their format.

Three designs were rejected on paper. A mark with the walk's id lets concurrent walks erase each other's marks. A mark with its time depends on clocks.
A digest without the counts misses a change that is reverted after a descendant has seen it.

**Cost.** A counter on each context with members whose owners change, and a digest on each such context with several owners.

**Test.** `DominatorTest.adoptionWalksSharedDescendantsOnce`: five layers took 1,321 events before, and must now take fewer than 45. Both scenarios pass on real processes.
