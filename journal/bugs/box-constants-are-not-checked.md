# `deploy` did not check a constant of a box class

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** an independent tester. After a changed or renamed `static final Long`, its stored values were no longer `==` to it.

**Cause.** `StoredConstant` omitted boxes, and computed strings too. `StaticConstants` boxed primitive fields such as `Long.MAX_VALUE`.
Those counted as constants with equal content, so a renamed constant was not the only candidate for its stored values.

**Fix.** Primitive fields are no constants. `deploy` checks boxes and computed strings if the application can store their class and compare it with `==`.
It omits string literals and the cached boxes inside other constants, for which `==` is `equals`. A cached box has only the name of its first field.

**Cost.** More confirmations in such applications. An earlier build read a client's `Long.MAX_VALUE`, or a similar limit, as one of the false constants, and stored its id.
That value is now read as the application's constant with its content, if there is exactly one.

**Tests.** In `ChangedComparisonsTest`: `changedBoxConstantNeedsConfirmation`, `constantThatLosesItsStoredValuesNeedsConfirmation` and `renamedBoxConstantKeepsItsIdentityBesideAnEqualPrimitive`.
