# A test took a client's periodic probes for a wait

**Found by** a full test run, in which `GatewayConnectionIT.openingWaitsForNoShard` counted two probes instead of none.

**Cause.** The test inferred from the absence of probes that opening a connection waits for no shard. Since another fix, an idle client also probes in the background, sometimes before the count.

**First attempt.** The test opened up to 100 connections until one had had no probe. A reviewer found that weaker: a wait in the first opening alone would pass.

**Fix.** The test opens one connection, to a seed that sends the map and answers no probe. Background probes are 2 s apart, and those of a wait 100 ms, so their count tells them apart at any speed.

**Cost.** None.
