# After `recover`, members of a dropped field or class cannot be deleted

**Found by** an independent tester: a shard was recovered from a replica that had missed `deploy --drop Shop.items,Coupon`. For 5 of 12 members, a deletion failed as in "Item/x0 cannot be deleted while Shop/x0 holds it".
`recover` prints these edges, but the owner has no field from which to remove the member.

**Cause.** `DroppedStateEraser` finds edges through the owner's values, so it removes only those within the recovered shard. An edge is stored at the member, whose shard has also lost the purge by an owner on another shard.

**Fix.** `EdgeRepair` lowers the count at a member on a recovered shard to the number of references in its owner's fields. That also covers a lost removal by an ordinary event, and a lost owner.

**Rejected.** Taking that number from the audit's scan. Its pages are not atomic, so it misses an owner that moves between two serving shards, and the repair would delete a valid edge. Each owner is counted again, in one task.

**Limits.** An edge is only reported if its owner has over 8 MiB or is moving, or if its member's shard was not recovered. Dominators are not refreshed.
Such a member can still be deleted, since [a deletion verifies its edges](recovery-revives-contexts-in-dropped-values.md).

**Cost.** Up to two more commands to each shard, and two to the member's, for each 1,024 such edges.

**Tests.** `RecoveredDropTest.memberOfADroppedFieldOnAnotherShardCanBeDeleted` and `memberOnAnotherShardKeepsTheReferenceOfARemainingField`, and `BrokenEdgeTest.edgeOfAnOwnerThatMovesDuringTheAuditIsKept`.
