# One cut link refuses half of the events

**Found by** a review, and reproduced by two independent testers. With the link between two of three nodes cut, 54% of the events that span shards were refused as `no majority`.
Contexts that were prepared at the cut stayed unreadable, and `status --check` passed.

**Cause.** Both ends kept their majorities through the third node, so both kept leading, and no coordinator could reach the other end.

**Fix.** One end is [degraded](../degraded-nodes.md): it hands over its shards, and fails the check. The new leader decides the prepared events. Until then, messages are [relayed](bridge-partition.md).

The HTTP endpoint of the degraded end needed [its own fix](endpoint-at-cut-link.md).

**Tests.** `DegradedNodeTest.oneEndOfACutLinkHandsOver` and `cutBetweenNodesThatShareNoShardIsFound`. The testers' three scripts pass.
