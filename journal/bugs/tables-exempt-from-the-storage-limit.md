# Indexes and copies of the application ignored the storage limit

**Found by** two independent testers. A deployment that added three indexes took nodes from 75% to 217% of their limit, and two of three exited.
So did the entries of one common value on nine nodes, and `add-shards --total 128` with an application of 2 MB, which also ended the nodes at their restart.

**Cause.** `WriteLimits` skipped every system table but the outbox and the dead letters, because "the others have limits of their own". The indexes and the application had none.
No command knew that each replica stores the application.

**Fix.** Every table counts as growth. Only the outcomes are left to the higher levels, since a deletion has one too. Three allowances keep a full cluster operable:

- Until 9/8 of the limit, an event may add 512 bytes of index entries to a shard. An assignment of a small indexed value moves an entry between shards, and is promised to work at the limit.
- A step of a deployment, a migration or an edit of the tokens may add the replica's part of 1/8 of the limit. `deploy --drop` and a migration that deletes are ways to free space. Each replaces what the previous one stored.
- An added shard always gets its copy. The balancer waits for added shards, so a refusal there would leave a full cluster unable to use its new nodes.

`deploy` and `add-shards` compare the copies with each node's free storage, or that reserve, before they change anything. A founding shard that cannot store the application leaves its node not ready, with the reason.

**Not chosen.** A check in the controller: it does not know the application's size unless its loop has a replica, and the command also protects nodes of the previous version. Automatic growth adds at most two shards for each loop, and needs no check.

**Cost.** `deploy` and `add-shards` first read every node's status. Nothing changes below the limit.

**Tests.** `FullClusterDeploymentTest`, `ApplicationStorageTest`.
