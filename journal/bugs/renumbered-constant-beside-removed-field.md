# A stored constant became another one when a field was removed too

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** a developer, from a lead. `MEDIUM` held `Rank(2, 20)`. The next version removed the second component, and gave `Rank(2)` to `HIGH`. The deployment was accepted, and the stored `MEDIUM` was `HIGH`.

**Cause.** `ConstantCheck` compares hashes of the content. They included the removed field, which decoding ignores.

**Fix.** A constant that loses a field needs confirmation if its class has another constant.

**Cost.** A harmless removal needs it too, since the descriptor has only the hash. `StoredConstantContentTest.removedComponentReappearsAfterARead` now confirms one such constant.

**Test.** `ChangedConstantsTest.renumberingBesideARemovedFieldNeedsConfirmation`.
