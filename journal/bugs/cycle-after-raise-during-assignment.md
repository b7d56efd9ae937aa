# An ownership cycle was committed after a raise during an assignment

"Not repaired" is superseded by [the pass that orders old edges](../edge-order-pass.md).

**Found by** an independent tester, on three processes with no fault. One event removed `oldParent -> node` and added
`newParent -> node`, both in place, and then assigned `{leaf, oldParent}` to a field of `node`. A later event added
`leaf -> node`, and committed.

**Cause.** A regression of [the fix for a false cycle](false-cycle-after-removal-in-place.md), from commit f14becd5 on.
An assignment adds its edges before it writes the field. The second edge met the stale one, and the flush that followed
added `newParent -> node` and raised `node`. A raise finds members in fields, so it missed `leaf`, and
`level(node) > level(leaf)` was stored. The reverse edge then looked ordered, and got no cycle check.

**Fix.** `ContextTable.addReferences` takes all members of an assignment. It removes the edges that it has added before it
flushes, and then adds them all again. So no level is raised while an edge lacks its field.

**Cost.** None in formats or protocol. An assignment that meets a cycle adds its earlier edges twice.

**Test.** `MultiStepOwnershipTest.raiseDuringABulkAssignmentKeepsItsEdgesOrdered`. `randomEventsMatchTheModel` compares
random events with a plain graph, and checks the level of every stored edge.

**Not repaired.** Data in which an affected build stored such an edge keeps it, and a cycle through that edge can still be
accepted. A new edge whose own levels are ordered reads nothing else, so detection would need a walk of the graph at every
adoption. Removing every reference from that owner to that member, and storing it again in a later event, orders the edge.
