# The forced recovery of a proposal supersedes its successor

An independent review found it in 56b3f2dc; no release had it.

**Cause.** An operator ran `recover` on an added shard that was still [proposed](../adding-shards.md#proposals), and the survivor was cut off before the controller learned of it.
The controller replaced the proposal, and the shard opened and took writes. The survivor returned with its higher generation, which emptied every replica.
The race was seen in the design, and dismissed as the usual risk of a forced recovery. But this one looked harmless, since the shard was empty, and the manual had recommended it.

**Fix.** A node refuses to recover an empty replica of a shard that its map does not show as confirmed, unless the metadata group was recovered, which replaces no proposal.

**Test.** `LostFounderTest.forcedRecoveryOfAProposalSupersedesNoData`.
