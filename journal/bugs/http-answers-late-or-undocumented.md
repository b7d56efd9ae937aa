# HTTP answers late under faults, or on a joining node

**Found by** the check of the promises: an answer came after 11 s, a look-up that had its outcome answered 502, and the check exempted a node that is joining.

**Cause and fix.** Each wait of a request had its own timeout. All now run from the arrival of its last byte, and a look-up that cannot confirm the
application returns the outcome without the result. A node whose seeds did not answer still waited 5 s, in case it was about to join.
It now answers 502 at once until it has a map and has read its replicas. 503 would be wrong, since it says that a key has not taken effect.

**Tests.** `HttpJoinIT`, `LazyConnectionTest`, `GatewayConnectionIT.timeoutIncludesTheWaitForTheConnection`, `EventRoutesTest.lookUpReportsOutcomeWithoutResultIfApplicationIsUnconfirmed`.
