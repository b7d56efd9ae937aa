# After `recover`, contexts in a dropped subtype or component stay owned

**Found by** reading the code, as a limit of [another fix](recovery-revives-dropped-state.md), and reproduced in the simulator. The owner's shard is recovered from a replica that missed the purge.
A context that only the dropped part of a value holds can then not be deleted. Nor can a member on an unrecovered shard whose owner has lost the reference.

**Cause.** `DroppedStateEraser` repeats only the drops of context classes and their fields, and `EdgeRepair` writes only fenced shards. A deletion trusted every edge that its context records.

**Fix.** A deletion verifies each remaining edge against the owner's fields, under the guards of its own event (`EdgeVerifier`). It proceeds if the owner is gone, lacks the reference, or has it only in a dropped subtype or component.
Such a reference becomes a `Ref`, so it cannot later release a context that reuses the id.

**Cost.** In a cluster that was ever recovered, or restored from a backup of such a cluster or of 0.1.0, a deletion that will be rejected reads the owner's fields up to the first reference, and so needs the owner's shard. Other clusters skip the verification.

**Limit.** A stale edge stays until the deletion, so its owner may still use the member.

**Rejected.** Two repairs within `recover`, each of which can break an intact edge.
- Erasing without the classes: an encoded record does not name its class, so a component cannot be told from one of the same name. A subtype would also be erased in retired fields, which the purge skips.
- Making the drops pending again: a member on another shard that has kept the purge would lose a reference twice.

**Tests.** `UnrecoveredMemberTest`, `RecoveredDropTest.contextInADropped*` and `BrokenEdgeTest.concurrentDeletionsAfterALosslessRecoveryKeepTheGraphIntact`.
