# A forced recovery revives dropped state under a new type

**Found by** an independent tester: a replica missed `deploy --drop Price.amount` and a version that added `long amount`. After a recovery from it, the new field read the bits of the old `double`.

**Cause.** `VersionRepair` installed a version whose purge was finished on a shard that had lost that purge. Instances of dropped context classes returned in the same way.

**Fix.** The version history records the last version at which each drop was pending. Before a recovered shard at or below that version serves, `DroppedStateEraser` deletes the fields and instances, and their edges within the shard.
A purge that is still pending is left to the next deployment, which also removes the edges between shards.

**Cost.** About 10 bytes of history for each dropped name, and up to two passes over the recovered shard. Dominators are not refreshed.
Dropped members and subtypes of values are not erased again: no version can read them, and the contexts in them [can be deleted](recovery-revives-contexts-in-dropped-values.md).

**Rejected.** Comparing the two versions' erased fields, which misses a name that is dropped twice. Running the purge event, which needs a serving shard, and would erase the new field's values.

**Test.** `RecoveredDropTest`.
