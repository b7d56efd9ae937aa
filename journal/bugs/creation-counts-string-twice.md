# A creation's first string counted twice against the size limit

**Found by** an independent tester. `Document(text, id)` with a text of 2.2 MB was refused as too large.

**Cause.** The first string is also the request's routing hint.

**Fix.** A hint that is too long for an id is omitted if the request would exceed 4 MB with it. A smaller request keeps it, because a node of version 8 hashes it for an idempotency key.

**Tests.** `EquivalentCallsTest.firstStringOfACreationCountsOnce`.
