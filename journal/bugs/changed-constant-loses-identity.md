# A stored constant silently lost its identity when its content changed

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** a developer, from a caveat in the manual. After a deployment changed `CLOSED = new State(1)` to `new State(2)`, no stored value was `== CLOSED`.

**Cause.** [Stored values keep their content](../../docs/class-rules.md#identity-and-construction-of-values). `ConstantCheck` reported the change only beside an added field, or if another constant took the content.

**Fix.** The change needs confirmation if a field can hold the class, and the new version can compare it by identity.

**Cost.** That confirmation, also for a constant that is never stored. Four tests that deploy such a change now confirm or expect it.

**Test.** `ChangedConstantsTest.changedContentOfAComparedConstantNeedsConfirmation`.
