# `cluster start` founded a second cluster after a drain

**Found by** an independent tester, who grew a local cluster, drained its founders, deleted their data and repeated `cluster start`. The founders formed a
second cluster in the same descriptor, and 5 of 12 backups held no data.

**Cause.** The launcher always gave a founder `--initial-nodes`, and only the founders as seeds. [Explicit founding](../cluster-identity.md) had since removed the
second cluster, but the empty founders then knew only each other, and waited until the command timed out.

**Fix.** Once the cluster has an id, a node without a map gets no `--initial-nodes`, and every node as a seed. A directory that has the files of nodes but no
descriptor is refused, instead of founded again.

**Failed attempt.** Changing only the seeds: a node refuses more seeds than initial nodes.

**Cost.** None.

**Tests.** `LocalClusterIT.emptyFounderJoinsTheClusterThatDrainedIt`, `LocalClusterTest.dataWithoutADescriptorIsNoNewCluster`.
