# Slow HTTP readers block or stop a node

**Found by** an independent tester and an earlier review. One HTTPS client that stopped reading blocked every request of its node, and about 105 unread results of 3 MB exhausted the heap.

**Cause and fix.** Both came with the JDK's server. [Netty's](../http-endpoint.md) never blocks on a socket, and unread results are bounded.
Both scripts pass: every request was answered for 110 s beside a stalled reader, and a node ran on with 300.

**Tests.** `HttpsEndpointTest.stalledReaderDelaysNobodyAndGetsItsLastResponseWhole`, `HttpOverloadIT.largeResultsThatAreNotRead`.
