# A key that was refused as `storage full` commits later

**Found by** an independent tester: a copy of the key committed 80 s after the 503, and the first id was then looked up as committed.

**Cause.** With no room for outcomes, a shard refused all keyed ids of the current epoch with one unit. A repetition has a newer epoch.

**Fix.** The refused keys go into a Bloom filter of 8 KiB for each epoch, which is logged and expires like an outcome. A key that it may contain is refused, with an outcome of its own once there is room.

**Cost.** For eight minutes, each refused key makes its shard refuse one new key in 65,536. After a flood that is nearly all of them. Each new key also costs a short scan; not measured.

**Rejected:** storing each refusal, with which a flood of keys would reach the level that stops all writes.

**Test.** `StorageLimitTest.keyThatWasRefusedForLackOfRoomStaysRefusedWhenThereIsRoom`.
