# A node without a replica keeps its own jar after `restore`

**Found by** a reviewer: one of seven nodes returned 4623226492472524800 for 12.5 over HTTP.

**Cause.** A node learned of a version only from its own replicas, and converted requests and results with the classes that it had.

**Fix.** It is that of a deployment: an HTTP request names the version that converted it, and the shard refuses it under any other, after which the node loads the
shard's version. `restore` also makes the nodes with replicas load the restored version before it returns.

**Test.** `RestoredVersionIT`. It was written after both changes.
