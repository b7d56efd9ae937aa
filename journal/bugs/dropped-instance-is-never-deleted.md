# An instance of a dropped class stayed for good

**Found by** three independent testers. A field held a `Guest` when that class was dropped. After the field was overwritten, the instance was still listed and kept its id, and `migrate` of its superclass stopped at it.

**Cause.** The purge keeps a held instance without its state, so that no reference dangles, and nothing deleted it later. Every access threw.

**Fix.** The event that removes its last edge deletes it (`GraphCompletion`). Until then it does not exist for `findContext`, listings, migrations, timers and recursive deletions (`ApplicationCatalog.isLiveContext`).
A finished purge of a class leaves a record. Earlier releases left none, so the next deployment repeats theirs once, which deletes the instances that they left without an owner.

**Cost.** Listing a hierarchy with such a class checks each id, as listing a subclass does. Reading the reference still fails, also as the result of `Map.remove`.

**Tests.** `DroppedInstanceTest`, `SchemaDescriptorTest.classPurgeOfAnEarlierReleaseIsRepeatedOnce`.
