# Where ownership edges are stored, and what a path costs

## Problem
A swap targets the university and gets a student and two sections as arguments. Each needs a validated
path from the university. Done naively, that puts the university's shard in every footprint, and also the
shard of whichever of the student's departments the search tries first.

## Decisions
The alternatives below were rejected by reasoning and not built.

- **Edges are stored at the member.** Searching down from the target would scan a department's thousands
  of students. Searching up reads one to three units per step. Storing both directions would double every
  ownership write, and the rare downward walks can scan the owner's self-describing values instead.
- **Validation is deferred to the end of the run,** or to its next ownership change. A swap uses the
  student before it knows the department, so validating at first use would often choose a department
  that the event does not otherwise touch. The cost is that a failure is found after the call chain is
  gone. The event then runs again in a strict mode that throws at the first use.
- **An edge names its owner's incarnation.** A validated edge then proves that the owner exists and that
  its cached final fields are current, so the university takes no claim at all. A swap within one
  department has 28 claims on 7 contexts, none of them the university.
- **Ownership is checked at field access, not at method entry.** With a check at entry,
  `items.put(item.getId(), item)` could not adopt an item, because `getId()` runs first.
- **Deletion happens at the end of the event,** so a parent and its children can be deleted in any order.

## What the tests found
A random test changes a ten-node graph from five coordinators with stale caches. On its first run it
found that deleting a context away from its hash shard left the forward in the directory, after which
every event on that id missed forever.

| Rule removed | Caught by |
| --- | --- |
| Comparing the edge's incarnation with the cached header | `cachedFinalFieldDoesNotSurviveRecreation` |
| Guarding the ancestors' owners when no path exists | Two tests of `OwnershipTest` |
| Comparing incarnations before changing an open count | `RandomGraphTest` |
| Guarding the headers that graph walks read | `RandomGraphTest` |
| Claiming the lower edges of a path | Nothing at first, since the test removed only the top edge. It now removes each |
