# Events read an outdated copy after `recover`

**Found by** an independent tester. A shard was recovered from a replica that had missed the record of another shard's standing copy.
A later price change recalled nothing, and 100 of 100 events of the other shard committed with the old price.

**Cause.** A recovered shard served at once, although other shards knew facts that it had lost. The reverse case, a copy on
the recovered shard whose recall was lost, is stale in the same way.

**Fix.** A leader whose generation is above the shard's stored one is fenced: it only resolves the attempts in its log. `recover` waits until
the attempts in flight have ended on all shards, reconciles, and stores the generation. The reconciliation drops every copy on, or of, a recovered shard.

**Cost.** A recovered shard serves only once every shard has a leader, and its leader changes once more.

**Rejected.** A complete fence, like that of a restore: a grant in doubt could then commit a move or a deployment after the reconciliation.

**Tests.** `ReconciliationTest`. `LostMembersTest`, `NodeLossTest` and `SoleNodeDamageTest` now reconcile after they force a shard, as the command does.
