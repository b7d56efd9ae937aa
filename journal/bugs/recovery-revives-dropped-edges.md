# After `recover`, members of a dropped field or class cannot be deleted

**Open.**

**Found by** an independent tester: a shard was recovered from a replica that had missed `deploy --drop Shop.items,Coupon`. For 5 of 12 members, a deletion failed as in "Item/x0 cannot be deleted while Shop/x0 holds it".
`recover` prints these edges, but the owner has no field from which to remove the member.

**Cause.** `DroppedStateEraser` finds edges through the owner's values, so it removes only those within the recovered shard. An edge is stored at the member, whose shard has also lost the purge by an owner on another shard.

**No fix was attempted.** One would set the member's reference count to that of the owner's remaining fields.

**Test.** `RecoveredDropTest.memberOfADroppedFieldOnAnotherShardCanBeDeleted`, an expected failure on the leftover edge.
