# An attempt lost its own units 16 times, and blocked all others meanwhile

**Found by** a developer, when a change of timing made `PublisherContentionTest` fail. Nothing committed for 200 ms at the onset of contention, in five of six seeds.

**Cause.** An attempt held a key that all others needed, and waited for a second one on its own shard. It gave up a later context for that, got its turn, and left the key free while it asked for that context again.
Others took it in that round trip. Only exclusive admission, after 16 yields of 11 ms each, ended this.

**Fix.** After its second such yield, an attempt holds its own units like any others, until it has a lasting wait on another shard.

**Cost.** Those units are then held for one round trip.

**Tests.** `YieldOnDemandTest.writerThatHasYieldedForItsOwnUnitsKeepsThemForARoundTrip`, and `PublisherContentionTest`.
