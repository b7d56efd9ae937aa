# After a copy of a local cluster has run, a second copy is reported as damaged

**Found by** an independent tester, who copied a stopped cluster, started and stopped the copy, and then started a second copy or the renamed original.
`cluster start` failed with "no intact copy has been found". `recover --accept-data-loss` for every shard and the metadata group resumed it, and lost nothing.

**Cause.** A directory at a new path [inherits the boot marker](copy-invalidates-original.md) of its address, so that an old copy is detected. The first copy has advanced that marker beyond the second's log.

**Fix.** Each copy [has its own node token](local-copy-joins-its-original.md). The launcher records the token's digest beside the markers of an address, and deletes them if it launches a node with another one there.
An old copy that is put back at the original's path has the original's token, and is still detected.

**Rejected.** Deleting the markers once, at the relocation: the original may hold them then, and runs on afterwards.

**Cost.** An old copy of a whole local cluster starts at a new path with its old data, as a copy should.

**Test.** `SecondClusterCopyIT`.
