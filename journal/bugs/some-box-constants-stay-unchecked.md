# Three changes of box and string constants need no confirmation

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** an independent tester, who tried the [check of box constants](box-constants-are-not-checked.md). `deploy` accepts a changed `Byte` or `Boolean`, an `Integer` that takes another constant's value,
and a computed string that becomes a literal. A stored value is then no longer `==` to its constant.

**Cause**, from the source. `StoredConstant.listConstants` omits these, and `ConstantCheck` takes a constant that leaves the list for a harmless removal.

**No further fix was attempted.**

**Test.** `ChangedComparisonsTest.changedByteConstantNeedsConfirmation`, expected to fail.
