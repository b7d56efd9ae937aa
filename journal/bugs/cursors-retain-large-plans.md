# Each shard retained its last plan

**Found by** a developer, who founded 128 shards on nodes of 160 MiB with an application too large for them. All three nodes exited, although the installations were refused.

**Cause.** A heap dump had 77 MiB behind `LeaderTerm.cursor`. A leader reuses its cursors and readers, and each still referred to the last plan or request, of up to megabytes. That is a buffer for each shard that no list of buffers shows.

**Fix.** A leader releases its cursors at each tick, of which one follows its last event. The next dump had 30 finished runs of installations, which had yet to reserve their plans, so a loop installs only 2 MiB of copies at a time.

**Test.** `ManyShardsMemoryTest.idleShardsRetainNothingOfTheirLastLargeEvent` searches all that a node can reach for large arrays, and so covers later cursors too.
