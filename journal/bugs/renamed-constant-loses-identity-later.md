# A renamed constant lost its identity in a later deployment

Its deployment rule is superseded by [lost identity](../lost-identity.md).

**Found by** an independent tester. One deployment renamed `PAID`. The next removed an unused field, or added a constant with equal content. The stored value was no longer the constant, and an order was charged twice.

**Cause.** After a rename, a stored value is found only by its content, which must be unique and have no unknown member.

**Fix.** [Every change of the content](changed-constant-loses-identity.md) of a compared constant needs confirmation, and so does a second constant with that content.

**Cost.** The confirmation is also needed if there was no rename, which descriptors do not record.

**Test.** `ChangedConstantsTest.changeThatARenamedConstantDoesNotSurviveNeedsConfirmation`.
