# Starved nodes depose leaders and leave outcomes unknown (open)

**Found by** the benchmarks on 200 and 400 nodes, and by an independent check on a cold cluster.

**How it shows.** In the simulator, six nodes that each get a fifth of a core receive 1,000 requests/s for 20 s:

| running / paused, ms | CPU for a message | leader timeouts | committed | refused | unknown |
| --- | --- | --- | --- | --- | --- |
| 20 / 80 | 0 | 0 | 20,000 | 0 | 0 |
| 60 / 240 | 0.1 ms | 0 | 20,000 | 0 | 0 |
| 100 / 400 | 0.1 ms | 14 | 20,000 | 0 | 0 |
| 20 / 80 | 0.5 ms | 8 | 8,069 | 11,931 | 0 |
| 20 / 80 | 2 ms | 20 | 1,132 | 8,313 | 10,555 |

**Suspected cause.** A refusal costs a node a message too, so above the rate at which it can refuse, heartbeats and answers wait behind requests. A node that
does not run for 400 ms cannot be told from a paused one.

**No fix has been tried** beyond [congested windows](../congested-windows.md). The clients would have to limit the requests in flight to a node by its answers.

**Tests.** `StarvedNodesTest`, expected to fail.
