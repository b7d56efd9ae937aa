# A full log ended the node that had to store a refusal

**Found by** a developer, in an overload of large writes without a fault: `request ... is superseded, but has no outcome`. No release had it.

**Cause.** The check of the log's size refused every plan with a write. That included the plan which only stores the outcome of a refused request, whose failure means that another attempt has committed.

**Fix.** `WriteLimits` refuses no part that has only an outcome.

**Test.** `StaleRefusalTest.fullLogStillStoresTheRefusalOfAKeyedCall`.
