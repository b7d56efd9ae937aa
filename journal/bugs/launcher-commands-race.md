# `cluster grow` during `cluster restart` lost a node

**Found by** an independent tester. The new node vanished from `cluster.json`, and `cluster stop` left it running.

**Cause.** Each command writes the whole node list that it read at its start, and only `cluster start` took the directory's lock.

**Fix.** `grow`, `restart` and `stop` take the lock before they read the descriptor.

**Cost.** `cluster stop` is refused while another command runs; interrupt that first.

**Test.** `TenureCommandIT.restartExcludesOtherCommandsUntilItIsInterrupted`.
