# Tracked collections

## Problem

Programs write `Map`, `Set` and `List` fields and expect the semantics of `java.util`. The protocol
wants one unit per entry, few conflicts, and few fetches, since every miss repeats the run.

## Decisions

**Lists have a head, a tail and a size.** With index keys and a size alone, removing the first element
rewrites all others, and both ends read the exact size. With elements at consecutive positions, a
producer and a consumer share only the size, in escrow. Keys that leave gaps would make insertion in
the middle cheap, but `get(i)` a scan. They were not built.

**Assignment copies at once, and keeps a source that may be aliased.** The first version only copied.
Letting the field hold the assigned object until the run ends is exactly Java's semantics, but an
ownership cycle is then found after the statement that closed it, and an added context is not owned
until the end. So it rejected an event whose source differed at the end, and documented the rest.

That gave wrong results: after `items = list; items.add(x)`, `list` lacked `x`, and a source that was
modified and restored passed the check. Mirroring each write into the source would fix only the first.
Now the rewriter marks `field = new ArrayList<>()`, where no alias can exist, and that field is tracked
at once, as every field initializer needs. Any other source stays the field's value for the run, and
is written again if it changed. `CollectionAssignmentTest` compares both with the unrewritten class.

**Orders that cannot be stored are refused.** A `LinkedHashMap` in a field declared `Map` would iterate
differently in the next event, with no error. A second index for insertion order would make every
`put` conflict on a sequence number. [Shapes](collection-shapes.md) later replaced the refusal.

**Mutable values are compared, not intercepted.** Write barriers would miss changes that JDK code makes,
as in `Arrays.sort`. Encoding every mutable value that a run has read once more at its end finds all
changes, and the same traversal finds aliases.

## Measurements

Two events, one adding and one removing a random element of a set, with their footprints applied to a
`TreeMap` in memory. Thread CPU time for the pair, three runs of 50,000, on a heavily shared machine:

| elements | time, µs | allocated, bytes | claims per event, besides the header |
| --- | --- | --- | --- |
| 100 | 2.7, 2.7, 2.7 | 5,643 | 2 |
| 1,000,000 | 8.5, 7.5, 7.5 | 5,631 | 2 |

The collection's own work is the same. The remaining difference is presumably the lookups in the larger
`TreeMap`; it was not profiled.

`CollectionDifferentialTest` applies 12,000 seeded operations to each of the six kinds and to its
`java.util` counterpart, with commits in between, and also compares the ownership edges with the
references in the stored bytes. It passed on its first run.
