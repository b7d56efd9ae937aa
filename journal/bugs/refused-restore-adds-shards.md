# A refused restore had added shards

**Found by** an independent tester, who restored a grown cluster's backup into a cluster with data. It was refused, but had grown from 6 to 80 shards for good.

**Cause.** The command added the shards before it looked for data.

**Fix.** It inspects the open shards first. The check after the fence remains, since added shards do not open in a fenced cluster: an empty cluster that gets its first data during the growth is refused with its shards added.

**Test.** `RestoredVersionIT.refusedRestoreAddsNoShards`.
