# `dead-letters discard -1` stops nodes

**Found by** an independent tester: the command's retries stopped two of three nodes.

**Cause.** The check of the shard accepted the metadata group, and -1 then indexed the array of leaders on the event loop. The commands that
download the application and purge dropped state did not check their shard at all.

**Fix.** `ShardHost` checks the index wherever a command passes one, and the command fails with the valid range. The registry still does not
catch other exceptions, which would hide a broken invariant.

**Test.** `InvalidCommandTest`.
