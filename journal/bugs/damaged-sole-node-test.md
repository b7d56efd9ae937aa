# A damaged sole node sometimes stopped its metadata group too

**Found by** CI, once: `DiskRecoveryIT.damagedSoleNodeServesNothingUntilTheLossIsAccepted` recovered shard 0 and then waited 60 s for health,
while the metadata group reported "no intact copy".

**Cause.** All groups share one log, so a damaged frame may have held an entry of any of them. Only a later [summary](../damaged-files.md) shows
which, and a node writes one within two ticks (200 ms) of its last write. The test killed the node after running `status --check`, and relied on that
command to take longer. Without the command, the test failed at once with CI's message. The node was right to stop every group: it could not prove
that the frame held nothing of theirs.

**Wrong guess.** That the damaged frame sometimes held a metadata entry beside the account's. The probe without the command did not need that.

**Fix.** The product is unchanged. The runbook says to recover every shard without a leader, the metadata group included. The test keeps its workload, its
timeouts and its assertions, and reboots the node once before the damage, since a rebooted node writes a summary before it is healthy.

**Considered.** Naming in each frame the groups of the frame before it would remove the window for damage to a single frame. It adds work to every
commit, and helps only after a power loss and damage within the same 200 ms, with no intact replica.

**Tests.** `SoleNodeDamageTest` damages every frame but the last in turn, with and without a later summary, and follows the runbook. It requires that
a shard which was not stopped has every write. `DiskRecoveryIT.soleNodeKeepsItsDataWhenTheMetadataGroupIsDamaged` recovers the metadata group of a real node.
