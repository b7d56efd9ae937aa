# A repeated call mismatched its own idempotency key

**Found by** an independent tester. The repetition got `IdempotencyKeyException` or 422, although the call had committed, if it named another declaration of an overridden method,
was a creation with a UUID or an enum from the other kind of client, or had a set for a list in a `Collection`.

**Cause.** The fingerprint hashes the payload's declaration, routing hint and container tags. HTTP takes any JSON string for the hint, and Java only a `String`.

**Fix.** A node adds [aliases](../call-aliases.md) to the fingerprint.

**Tests.** `EquivalentCallsTest`, `KeyedCreationTest`.
