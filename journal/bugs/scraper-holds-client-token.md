# A metrics scraper must hold the client token

**Found by** an earlier review: the documented Prometheus job held a token that can call every public method.

**Fix.** `credentials create` also writes `metrics.token`, which only `/metrics` accepts. A node without the file starts as before, and the client token
still works there. Replacing the file takes a rolling restart, and affects no client.

**Test.** `EventRoutesTest.metricsTokenGrantsOnlyMetrics`.
