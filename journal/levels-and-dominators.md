# Maintaining levels and dominators

## Levels
Initial levels come from the class graph, so registration never changes one. All instances of a recursive
class start at the same level, so nearly every edge among them needs an adjustment.

The first version raised the member to its owner's level plus 256. A test that inserts at the head of a
linked list showed the flaw at the second insertion: the new node got exactly its successor's level, which
raised the successor, and so would raise the whole list each time.

Now a context that fits between its owner and its members goes at most 64 before the members, and any
other raise leaves 2^24. By arithmetic, a list is then renumbered once in 262,144 insertions at its head.
Repeated insertion directly above one fixed member still halves the room each time, and raises that member
about every seventh time. A new owner is lowered instead, so a new root of a tree changes no other level.

Cycles are detected only by the raise arriving at the new owner. A search upward from the owner would name
a cycle through a huge subtree sooner, but would be a second mechanism for the same invariant. Such an
event is refused either way, at worst by the footprint limit and without the cycle in its message.

## Dominators
Storing each context's dominator would rewrite a subtree whenever one student joins a second department.
Instead each context counts the shared descendants that make it open, and the dominator is found by walking
up to the first zero. Any upward path gives the same answer, because a closed subgraph can be left only
through its root. The counts are escrow counters, so joins beneath one department do not conflict.

Leaves and new contexts are handled in the changing event. Subtrees are walked by follow-up events of 64
tasks, which guard everything that they read: an unguarded read of a stale ancestor after the walk had
passed would leave a count wrong forever. Until a walk ends, a dominator can be too low as well as too
high. That only affects which exclusive events queue together.

The price of the guards is that a student's second department takes shared access to the owners of both
departments and of the university. Thousands of concurrent holders of one such range made the first import
of memberships take 31 s for 40,000 students; one cause was a linear list of range holders in the access table.
