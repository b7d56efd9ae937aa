# A record's constructor changed stored values at each read

**Found by** an independent tester. After a deployment added `fee = Math.max(fee, 5)`, the stored fees `[0, 2]` read as `[5, 2]`. An added component that defaults to `Tenure.getTime()` had another value at every read.

**Cause.** An encoding omits 0, `false` and null. Decoding took an omitted component for one that a deployment had added, and let the constructor supply it.

**Fix.** A constructor supplies no component. It runs only for equal copies, such as an unmodifiable list: in a client, and for a collection that was stored before the constructor copied it. See [the options](../class-changes-and-stored-values.md).

**Cost.** A program that relied on a supplied default reads 0, `false` or null, and has to store the default before it upgrades.

**Tests.** `ExactReadsTest.addedConstructorReplacesNoStoredDefaultOnANodeOrInAClient` and `addedComponentIsNotComputedAtARead`.
