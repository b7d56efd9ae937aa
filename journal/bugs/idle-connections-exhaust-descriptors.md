# Idle connections lock out HTTP and exhaust descriptors

**Found by** an earlier review. With 1,024 idle connections `/health` got no answer. With `ulimit -n 300`, 350 stopped all writes.

**Cause.** The JDK's server refused connections beyond its limit; [Netty's](../http-endpoint.md) displaces an idle one. The limit was still 1,024
whatever the process may open, on the HTTP port and for unauthenticated connections to the node's own.

**Fix.** Each port keeps at most a quarter of the descriptor limit, which leaves half to the log, the peers and authenticated Java clients.

With `ulimit -n 300` and 350 idle connections to each port, writes and `/health` now succeed.

**Cost.** Below `ulimit -n 4096`, a node runs fewer HTTP requests at once.

**Tests.** `ConnectionLimitTest`, `HttpEndpointTest.answersHealthCheckWhileAllRequestsAndConnectionsAreInUse`.
