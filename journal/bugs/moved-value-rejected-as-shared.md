# A moved value was rejected as shared

**Found by** an independent tester. It came from a context that the event deleted, or was in the middle of a swap when an adopted context was first used.

**Cause.** The check of aliases included deleted contexts, and also ran in the flush that looks for adoptions in place.

**Fix.** Only the final flush checks aliases, and no flush visits a deleted context.

**Test.** `IntermediateStateTest`.
