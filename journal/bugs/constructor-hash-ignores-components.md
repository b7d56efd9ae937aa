# A node ignored a changed enum field or `compareTo` that a record's constructor uses

Superseded by [the rule for record constructors](../record-constructors.md).

**Found by** an independent tester, who tried the [fix for overrides](constructor-hash-ignores-overrides.md). After `BASIC(2)` became `BASIC(100)`, an older client's payment was committed with the fee of 2.
After a `compareTo` was reversed, its sorted list kept the old order.

**Cause.** No instruction of the constructor names the initializer of a constant that arrives as a parameter, or a method that a library calls on an element.

**Fix.** `ComponentCode` adds to the hash, for each class that the components' declared types contain, an enum's initializer, and `compareTo`, `equals`, `hashCode` and `toString`.
A `compareTo` in a subtype that a client cannot list counts as an override. The hash also covers exception tables, which the tester found missing in the source.

**Rejected.** Always comparing the changes that both constructors make. They differ for equal code that depends on a locale or on the order of a set, so [current clients would be rejected](current-client-is-told-to-update.md).

**Regressions of the first version**, which another tester found, and which are fixed:
- It hashed every enum's initializer, so an added constant got older clients rejected. Now it does so only if the code reads a field of that enum.
- It looked for `compareTo` beneath every supertype of a component, and so in unrelated classes.
- It trusted overrides in enums, but the client's check for reads of a placeholder did not follow them, so a total of 0 was committed. Both now use one traversal, as does `compareTo`.

**Cost.** A client reads the class files of a record's component types once. The hash is not stored.

**Test.** `ChangedComponentCodeTest`.
