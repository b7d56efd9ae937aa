# A recovered shard runs an earlier version of the application

**Found by** an independent tester, in two forms. An emptied shard 0 installed the nodes' `--app` jar as version 1, and its events erased a
record component on a healthy shard. A shard that had missed a deployment kept version 1, while `deploy` reported version 2.

**Cause.** Nothing compared a recovered shard's version with the others'. Only shard 0 stored the description of earlier versions' classes, so its
loss also let the next deployment reuse a removed field's name.

**Fix.** The [reconciliation](stale-copies-after-recovery.md) gives every shard the newest stored version. A switch writes the description to the
shards after shard 0 too, up to 1 MiB in all and at least one copy. If no copy is left, it is derived from the running classes.

**Cost.** A switch's prepares carry the description.

**Test.** `RecoveredVersionTest`.
