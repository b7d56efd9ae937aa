# Empty replicas revive an old membership

**Found by** an independent tester. Three founders failed in turn, and their replicas were rebuilt elsewhere. One returned with its disk and two
returned empty, cut off from the rest. They elected a second leader: a read lacked 60 rows, and 20 acknowledged writes vanished.

**Cause.** A recovery round counted once all members of the best log's membership had answered, even if most of them had no log.

**Fix.** A round yields nothing while a majority of the voters is empty and another log is not.

**A trap.** Founders that have voted but lose power before their first entry also have empty logs. The stored epoch tells them from wiped ones.

**Cost.** A group that loses two of three disks now needs `recover --accept-data-loss`. Before, it continued silently from the third, which may have lagged.

**Test.** `ReplacedDiskTest.emptyReplicasDoNotReviveTheMembershipOfAFormerMember` and `foundersThatVotedButStoredNoEntryResumeAfterAPowerLoss`.
With the fix, the tester's script saw no stale answer, and kept all 80 rows.

**A regression, found by CI.** A sole node whose damaged frame held a term's record, but none of its entries, passed for a wiped one and stopped the shard. A replica now counts as
created empty only if its term is still 0 after the replay. `SoleNodeDamageTest` shows it.
