# A node ignored a changed override that a record's constructor calls

Superseded by [the rule for record constructors](../record-constructors.md).

**Found by** a developer, who reproduced a lead. A deployment raised the fee in an enum constant's method from 2 to 100. An older client's argument was accepted with the fee of 2.

**Cause.** `ConstructorHash` covers the methods that instructions name, so both versions had one hash. A comparator class was missed likewise.

**Fix.** A client cannot list subtypes. So the node gives a constructor that can reach an override a hash that no client has, and compares the changes that both make.

**Cost.** The node encodes such an argument twice more if the constructor changes it. If the client cannot copy it either, as with a comparator's `SortedMap`, it is rejected even from a current client.

**Tests.** `ClientCopiesTest.changedOverrideCountsAsAChangedConstructor` and `changedComparatorCountsAsAChangedConstructor`.
