# HTTP answers late under faults, or on a joining node

**Found by** the check of the promises: an answer came after 11 s, a look-up that had its outcome answered 502, and the check exempted a node that is joining.

**Cause and fix.** Each wait of a request had its own timeout. All now run from the arrival of its last byte, and a look-up that cannot confirm the
application returns the outcome without the result. A node whose seeds do not answer gave 502 after 5.2 s. It does not refuse
at once, since a node that is about to join can still serve the request.

**Tests.** `LazyConnectionTest`, `GatewayConnectionIT.timeoutIncludesTheWaitForTheConnection`, `EventRoutesTest.lookUpReportsOutcomeWithoutResultIfApplicationIsUnconfirmed`.
