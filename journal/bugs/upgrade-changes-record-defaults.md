# An upgrade changed the records whose constructor supplied added components

**Found by** an independent tester, before any release had it. `Price[500, EUR, 1]` read as `Price[500, null, 0]` after the upgrade, and a sale committed an amount of 0. During a rolling upgrade the answer depended on the shard's leader.

**Cause.** The first fix of [a constructor that changed stored values](record-constructor-changes-stored-value.md) let no constructor supply a component, although the Javadoc of `@Context` promised it. Two tests asserted the promise, and I inverted them.

**Fix.** A constructor supplies each absent component that the history does not record as unsupplied. Version 8 recorded none, so its fields, timers and messages read as before.

**Cost.** After a deployment by version 8, any computed component may be a supplied one, so changing its computation needs confirmation.

**Tests.** `DecodingTest` and `CompletedRecordPurgeTest` have their released assertions. `SuppliedComponentTest` covers timers and messages, and `UpgradedDescriptorTest` the descriptor of version 8.
