# A constant lost its identity when the class of a part gained a field

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** a developer, from a lead. `CLOSED` held a `Label("a")`, which became `Label("a", "en")`. The deployment needed no confirmation, although the stored content no longer matched the constant.

**Cause.** `ConstantCheck` looked for added fields only in the constant's own class.

**Fix.** It looks in every record and plain class that the declared types of the constant's fields admit, at any depth.

**Cost.** A field of type `Object` or of a type variable admits every class, so changing such a constant needs `--drop` if any of them gains a field.

**Test.** `ConstantPartsTest`.
