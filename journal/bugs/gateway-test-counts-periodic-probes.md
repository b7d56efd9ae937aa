# A test took a client's periodic probes for a wait

**Found by** a full test run, in which `GatewayConnectionIT.openingWaitsForNoShard` counted two probes instead of none.

**Cause.** The test inferred from the absence of probes that opening a connection waits for no shard. Since another fix, an idle client also probes in the background, sometimes before the count.

**Fix.** The test opens connections until one has had no probe. One that waited would have had probes every time.

**Cost.** None. The test passed ten runs in a row.
