# Grants that no leader could recover

**Found by** an independent tester. A follow-up tried to delete a context that still had an owner, while an event of another shard compared
that context's counter. After one kill, each new leader of the shard exited with "the logged access of ... conflicts with another", also after every restart.

**Cause.** An escrow claim without an effect is granted under a held range, but a range waits for such a claim. Recovery requested
the logged grants again in key order, not in the order of granting, and threw if one had to wait.

**Fix.** `Acquisition.restoreAccess` holds a logged grant or staged plan without evaluating it. The stored data is unchanged, so an affected directory opens again.
Making this one pair symmetric would have left recovery dependent on every other rule of the access table, including the bounds of escrow.

**Cost.** None.

**Test.** `GrantRecoveryTest`, in both orders. One of them threw before the fix.
