# Connections without a token displaced those of clients

**Found by** a review of the known limits.

**How it showed.** Whoever could reach the HTTP port closed every idle connection by opening 1,024.

**Cause.** At the limit, the longest idle connection was closed, whether or not it had sent a token.

**Fix.** Once 1/16 of the connections have sent none, only those are closed. Below that share a new connection displaces any idle one, so that it has time for its first request.

**Cost.** None.

**Tests.** `HttpCapacityTest`.
