# An HTTP rejection lacked its exception after a deployment

**Found by** `scripts/check-promises --seed 352817`: a keyed call got 409 `rejected` with only a `decoding_error`. The outcome was true, but a caller could not tell why.

**Cause.** A deployment overtook the call, and `EventRoutes.resolveOvertakenCall` found the key's stored rejection. Confirming the application then called
`SchemaCache.refreshSchema` after the request's 5 s. That threw "timed out" before it looked at the schemas that the node already had.

**Rule: what needs no schema is always returned.** A 409 has the exception's `type` and `message`. Only `fields` can give way to a `decoding_error`,
also when the node has no room for the value. A cached schema is used whatever the time.

| option | result |
| --- | --- |
| Answer 504 `unknown` | hides a known outcome |
| Decode the fields with the unconfirmed schema | can omit members silently |
| Only look at the cache first | the node may really lack the new version, so the answer would still be incomplete, though rarely |
| Type and message always, and the cache first | chosen |

**A trap.** The cache's timeout also stopped `runEvent` from sending a call again too late. With the cache first, a late copy could be refused for its deadline
while its key had another outcome. `requireTimeToResend` now states that rule by itself.

**The checker** accepts a rejection without fields only if it names the expected exception and another answer to the same request has the fields. The load driver repeats such a call, as the manual says.

**Cost.** A request whose rejection finds no room keeps its message, at most 16,384 characters. About 40 lines added, none removed.

**Tests.** `SchemaCacheTest`, `EventRoutesTest.overtakenKeyedRejectionKeepsItsTypeAndMessageIfApplicationIsUnconfirmed` and
`HistoryCheckerTest.acceptsRejectionWithoutFieldsOnlyIfARepetitionHasThem`. Each failed before the change.
