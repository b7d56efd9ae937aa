# A rotation in place was rejected for a cycle that never existed

**Found by** an independent tester, on three processes. An event reversed `parent -> child` in place, and then used a context
that it had adopted in place, or made an assignment that met a stale edge. If `child` preceded `parent` among the arguments,
that threw `OwnershipException`.

**Cause.** Only the flush at the end of the event added edges after all removals. An earlier one added `child -> parent` while
`parent -> child` was still recorded. The flush for an assignment ignored that exception, but skipped the removals in the same
value with it. It also skipped deleted contexts, and so missed what they had removed in place.

**Fix.** Every flush writes all values and applies their removals, and then adds its `PendingReferences`. Before the event ends,
one that closes a cycle stays pending, and a later removal cancels it. The flush for an assignment includes deleted contexts.

**Cost.** None in formats or protocol.

**Test.** In `MultiStepOwnershipTest`: `rotationInPlaceIsAcceptedIfTheMemberIsFlushedFirst`,
`edgeThatADeletedContextRemovedInPlaceClosesNoCycle` and `randomEventsMatchTheModel`.
