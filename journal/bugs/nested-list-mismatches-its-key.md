# A keyed call mismatched its key for a list inside a record

**Found by** an independent tester. A call with a `Set` in a record's `Collection` got `key_mismatch` when it was repeated with a list of the same elements, as JSON has to send it.

**Cause.** The [alias with sets in place of lists](same-call-mismatches-its-key.md) looked only at the declared types of the parameters.

**Fix.** It follows the declared types into members, elements and map entries. An alias is compared only with a real call's hash, so a list whose type admits no set keeps its order.

**Cost.** One more hash for each keyed call that has such a list. A call that has both a list and a set in such places still matches only itself, or the same call with sets alone.

**Test.** `NestedCollectionKeyTest`.
