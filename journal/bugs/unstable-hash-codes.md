# Equal values had different hash codes

**Found by** an independent tester. A slot whose key had a set of enums was booked twice. After a deployment, 21 of 21
entries that were partitioned by such a hash code were not found. `Arrays.deepHashCode` differed too.

**Cause.** `StableHashes` chose by class loader, so the runtime's own hash set counted as application code and hashed
the identities of its enums. So did a subclass of a JDK collection, `super.hashCode()`, `%h`, `MathContext` and `Chronology`.

**Fix.** The class that declares `hashCode` decides. Only an application's own method is called, and the rest is hashed
by content. The hash codes of those values change once, to stable ones.

**Test.** `HashCodeTest`. The booking case had begun to pass on the cluster, because a stored `Set.of` now keeps its wrapper,
but the same key with an `EnumSet` or `HashSet` still failed.
