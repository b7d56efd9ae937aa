# A bridge partition refuses half of the events

**Found by** a review, and reproduced by an independent tester. Of five nodes, two could not reach two others, and the fifth reached all. Every shard had a
connected majority, yet 48% of the requests were refused as `no majority` after 45 s, and two healthy nodes were declared failed.

**Cause.** A coordinator reached a participant only over their own link.

**A first attempt** made one end of a cut link [hand over its shards](../degraded-nodes.md). That serves a single cut. It cannot serve a bridge, since each side has the only majority of some shard.

**Fix.** A node probes each silent peer through a random third node. Once a probe is answered, commit, routing and cluster messages take that route, until the peer answers directly.
The protocols already tolerate loss, reordering and duplication. Pings are never relayed, or the link would look healthy. Nor is replication.

**Cost.** A new channel. A relayed message takes two hops and two more copies. A dead node is probed five times a second by each node that monitors it, until it is declared failed.

**Test.** `DegradedNodeTest.bridgeNodeRelaysBetweenTwoSides`.
