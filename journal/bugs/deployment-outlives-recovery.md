# A `deploy` that outlives a recovery records a lost purge as finished

**Found by** reading the code, and reproduced in the simulator. A shard was purged, and then recovered from a replica without that purge, while `deploy` had yet to record its end.
A later version reused the field's name, and read the dropped values.

**Cause.** A [recovery](recovery-revives-dropped-state.md) leaves a pending purge to the next deployment, but the running one did not notice the recovery. A leader also remembers a finished pass for a minute,
so a repeated `deploy` would have skipped the contexts that it had purged on the recovered shard.

**Fix.** The switch returns the sum of the shards' reconciled generations. It is part of a pass's identity, and the purge ends only if the sum is unchanged. Otherwise `deploy` fails, and says to deploy again.

**Cost.** A deployment with drops reads one more unit on each shard, twice.

**Test.** `RecoveredDropTest.deploymentThatOutlivesARecoveryLeavesTheLostPurgePending`.
