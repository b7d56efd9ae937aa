# Clients' probes leave slow nodes no time for requests

**Found by** a developer who ran `StarvedNodesTest` with 100 clients.

**How it showed.** Nothing committed, and 5,535 of 20,000 outcomes were unknown, on nodes with enough capacity. With 1,000 clients, an overload never ended.

**Cause.** A client took 100 ms of silence for a failure, and answered it with probes, queries and relays.

**Fix and cost.** See [the client's window](../client-window-and-suspicion.md).

**Tests.** `StarvedNodesTest`, `ManyClientsTest`, `ClientProtocolTest`, `RoutingTest`.
