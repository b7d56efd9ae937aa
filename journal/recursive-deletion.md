# A recursive deletion selects its contexts at the call

## Problem

`deleteContext(term)` left 9,000 sections that nothing could reach. A hand-written traversal cannot tell whether a member has another owner.

## Options

| option | verdict |
| --- | --- |
| Delete every context that loses its last owner | It changes existing programs, in which unowned contexts are ordinary |
| Select when the event ends | The first plan, and a smaller change. But a deleted context's mutable values are not written back, so a member that the code had removed in place would be deleted. `findContext` would also still find the members |
| Continue in follow-ups | No size limit, but not atomic |
| **Write back mutable values, select at the call, and mark each context as `deleteContext` does** | Chosen. Everything after the call is the existing deletion |

The selection goes level by level, so a member with owners at several depths is examined again after each. It reads two owners of a member, and more only while all are deleted, so a widely shared member is not scanned.
A test fails without the write-back. The cost is about 100 lines, and nothing for an event that does not call it. A subtree must fit in one event; it was not timed.
