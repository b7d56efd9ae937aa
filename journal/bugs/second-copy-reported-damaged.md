# After a copy of a local cluster has run, a second copy is reported as damaged

**Open.**

**Found by** an independent tester, who copied a stopped cluster, started and stopped the copy, and then started a second copy or the renamed original.
`cluster start` failed with "no intact copy has been found". `recover --accept-data-loss` for every shard and the metadata group resumed it, and lost nothing.

**Cause.** A directory at a new path [inherits the boot marker](copy-invalidates-original.md) of its address, so that an old copy is detected. The first copy has advanced that marker beyond the second's log.

**No fix was attempted.** The launcher could delete the markers after a `Relocation`, once it has checked that the ports are free. It would then not detect an old copy of the whole cluster at a new path.

**Test.** `SecondClusterCopyIT`, an expected failure.

**Undone attempt.** Each copy got its own markers when it started at a new path. An independent tester then verified a copy, let the original acknowledge 90 more rows, and moved the copy to the original's path.
It served 10 of 100 rows without a warning. `cluster start` also failed while shared memory was full. A silent loss is worse than this refusal.
