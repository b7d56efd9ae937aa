# A current client is told to update its classes

Superseded by [the rule for record constructors](../record-constructors.md).

**Found by** an independent tester. A record's constructor called an enum constant's method, and formatted a number in the client's German locale. Every call was rejected, although both sides had one jar.

**Cause.** A regression of the [fix for overrides](constructor-hash-ignores-overrides.md). The node distrusted the hash of any constructor that can reach an override, and compared the results, which depend on the JVM.

**Fix.** Both sides hash the overrides in enums and sealed hierarchies, whose class files list their subclasses.

**Open.** A client cannot list the subtypes of an unsealed type, so such an override, or a comparator class, still needs equal results. Trusting the hash there would bring back a silently wrong value, which is worse than this rejection.

**Tests.** In `ChangedComponentCodeTest`, `currentClientIsAcceptedBesideAnOverrideOfAnEnum`, and the expected failure beside it.
