# After `recover`, contexts in a dropped subtype or component stay owned

**Open.**

**Found by** reading the code, as a limit of [another fix](recovery-revives-dropped-state.md), and reproduced in the simulator. The owner's shard is recovered from a replica that missed the purge.
A context that only the dropped part of a value holds can then not be deleted.

**Cause.** `DroppedStateEraser` repeats only the drops of context classes and their fields.

**No fix was built.** Two were considered, and each can break an intact edge.
- Erasing without the classes: an encoded record does not name its class, so a component cannot be told from one of the same name. A subtype would also be erased in retired fields, which the purge skips.
- Making the drops pending again: a member on another shard that has kept the purge would lose a reference twice.

**Tests.** `RecoveredDropTest.contextInADroppedSubtypeCanBeDeleted` and `contextInADroppedComponentCanBeDeleted`, expected failures.
