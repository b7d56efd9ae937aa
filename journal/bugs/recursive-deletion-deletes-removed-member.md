# A recursive deletion deleted a member that had been removed

**Found by** an independent tester. An event removed a member in place, deleted its holder, and then deleted the holder's owner recursively.

**Cause.** The flush before the walk skipped deleted contexts, so the walk read the holder's stored value.

**Fix.** That flush includes them.

**Cost.** Their loaded mutable values are encoded once more.

**Test.** `RecursiveDeletionTest.memberThatWasRemovedInPlaceFromADeletedContextIsKept`.
