# The first node of a grown cluster led alone from an old disk

**Found by** an independent tester. A cluster grew from one node whose `--seeds` named no other. That node rebooted on a copy from before the growth, served reads that lacked 30 rows, and acknowledged 10 writes that were then lost.

**Cause.** Everything that the node stores is rolled back with its disk, so only its command line can name the nodes to ask. The only guard was that `status --check` failed.

**Fix.** A sole node answers a join with the reason, and admits nobody, until its seeds name `replicationFactor / 2` other nodes. One of those then has a current disk within the fault model. A local cluster passes its nodes as seeds at every start, and is exempt.

Rejected: a sole voter without seeds never verifies itself. Every reboot of a cluster of one node would need an operator.
Also rejected: a waiting joiner counts as a seed that has answered. It would spare a rebooted sole node the `recover --disks-intact`, but an emptied member looks like a joiner.

**Cost.** Growth from one node needs its restart before the others join, and not afterwards. A cluster that grew under an earlier build, or whose seeds are removed again, still has only the failing check.

**Tests.** `BootstrapTest.soleNodeAdmitsNoOtherUntilItsSeedsWouldExposeAnOldDisk`, `NodeStartIT`.
