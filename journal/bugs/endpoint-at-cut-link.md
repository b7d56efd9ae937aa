# The HTTP endpoint at a cut link refuses the other end's shards

**Found by** the developer of the [fix for cut links](cut-link-refuses-events.md). Those requests were refused as `no majority` until the link healed.

**Cause.** The endpoint is a client with its own connections, and only messages between nodes were [relayed](bridge-partition.md).

**Fix.** When a replica has been silent for 1.6 s of a search for a leader, any client probes it through other nodes. It uses a route that answers until a direct probe does.
A relay forwards only requests and routing queries, only to members, and with the cluster's id. It drops them before their backlog could make the link drop replication messages.

**Cost.** A new channel, and two hops. Large relayed results are refused as `overloaded` sooner. At first they had [no limit at the relay](relayed-client-backlog.md). A client whose only reachable replica lacks a majority can still refuse requests until it has a route.

**Tests.** `EndpointAtCutLinkTest`. On three real nodes with TLS, all 592 writes through the three endpoints committed during a cut of 21 s; the slowest took 1.9 s.
