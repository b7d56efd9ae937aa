# A record's constructor changed stored values at each read

**Found by** an independent tester. After a deployment added `fee = Math.max(fee, 5)`, the stored fees `[0, 2]` read as `[5, 2]`. An added component that defaults to `Tenure.getTime()` had another value at every read.

**Cause.** An encoding omits 0, `false` and null. Decoding took an omitted component for one that a deployment had added, and let the constructor supply it.

**Fix.** A deployment records each component that existed before its constructor computed it, and no constructor supplies those. It asks before it adds a default that depends on the event or on a context, and before it changes or removes a default that stored values may rely on.
A message has all its components, since a subscriber knows no history. A client supplies nothing in a result. See [the options](../class-changes-and-stored-values.md), and [the first fix's regression](upgrade-changes-record-defaults.md).

**Cost.** 9 bytes of history for each computed component, and 5 to 13 bytes for each component of a message that is 0, `false` or null. No time was measured.
A node of version 8 ignores the record, and still replaces the zero.

**Tests.** `SuppliedComponentTest`, `ExactReadsTest.addedConstructorReplacesNoStoredDefaultOnANodeOrInAClient` and `addedComponentIsNotComputedAtARead`.
