# Collections that behave as in plain Java

## Problem

A stored collection kept its elements and one of three orders. Small programs, run in plain Java and
as events, showed what else a program can observe:

| program | Java | Tenure |
| --- | --- | --- |
| `view = unmodifiableList(items)`, then `items.add("a")` | `[a]` | `[]` for ever |
| `if (jobs == null) jobs = new PriorityQueue<>()`, add 9, 1, 5, poll | 1 | 9 |
| `EnumSet.allOf(Priority.class)` | LOW, MEDIUM, HIGH, URGENT | HIGH, URGENT, MEDIUM, LOW |
| a case-insensitive `TreeMap` in `unmodifiableMap` | finds `content-type` | null |
| a sorted key `10.00` | `10.00` | `10` |
| two contexts that are `equals`, in a set | one element | two |

The cause was one: classification was by interface and failed open. Whatever was not recognized was
stored as a hash table or a list, and a wrapper hid everything.

## Decisions

**A shape is stored, and classification is by exact class.** `ContainerShape` holds the class, the
comparator, the enum and the wrapper. A class that is not in the table rejects the event. The shape is
written only if the tag and the declared type do not imply it, so values of format 1 and ordinary
nested lists have the same bytes as before. An unmodifiable list costs 5 bytes more.

**Wrappers are opened through their serialized form.** The options were:

| option | why not |
| --- | --- |
| `--add-opens java.base/java.util` | every client and test would need the flag |
| `sun.misc.Unsafe` | prints a warning, and is being removed |
| replace `Collections.unmodifiableX` when rewriting | misses clients' arguments, and needs a wrapper class for each interface |

`ReflectionFactory.defaultWriteObjectForSerialization` hands over the serializable fields, whose names
are specified. It also yields `accessOrder` and an empty `EnumMap`'s key type.

**Views are recorded when they are created.** Sublists and key sets are not serializable, so the
rewriter records the receiver of each call that returns one, unless the next instruction iterates or
copies it. Refusing all views was simpler, but `top = sorted.subList(0, 10)` on a local list is common
and harmless. The first version rejected two sublists of one list, which would have broken code that
partitions a list into batches; disjoint ones are accepted.

**The header says which fields have a layout.** A tracked field needs a unit that says "null",
"unmodifiable", "a view of that field" or "one value".

| option | cost for a plain field |
| --- | --- |
| always read the layout unit | one more read and claim for each field used |
| keep it in the size unit | a claim on the size for `get`, which conflicts with escrow |
| prove at load that a field is always plain | none, but wrong for data of an earlier version |
| a mask in the header, which every run reads and guards anyway (chosen) | none |

The price is one exclusive write of the header, when a field first gets a layout.

**An unassigned field is null only in a test.** The manual promised an empty collection, and Java
promises null. Classifying fields by whether the code tests them needs data flow through getters and
locals. Instead the field reads as an empty collection that `== null`, `instanceof`, `Objects.isNull`
and their relatives take for null. Applications whose collection fields are all final are not
rewritten for this.

**An assignment detaches the old collection.** It already read every entry to delete it, so the old
view keeps those entries in scratch units. This removed an exception, and made
`batch = pending; pending = new ArrayList<>()` work.

**Contexts with their own `equals` are found by a scan.** An index by `hashCode` would not exist for
stored entries, and a deployment could change the hash. The scan runs only if the context itself is
absent. An `equals` that compares ids is common and would have made every `add` linear, so the
rewriter recognizes it, and such keys take no scan.

**Changing a key in place rejects the event.** Moving the entry would be easy, but a list that is the
key of two maps would then change in only one. Rejecting all sharing between keys would break
`b.put(entry.getKey(), ...)`. Java leaves the behavior unspecified, so keys may be shared and may not change.

**`EnumMap` and `EnumSet` are one value.** Sorting tracked entries by ordinal was the first plan. But
their iterators never throw `ConcurrentModificationException`, and their copy constructors refuse an
empty argument of another class. The real class gets all that right.

## The key encoding for insertion and comparator order

An entry has three parts, of which the first two are built:

1. The **unit key** holds exactly what the collection compares.
2. The **stored key** follows the value, if the unit key does not determine the key.
3. An **order index** exists if the unit keys are not in the order of iteration. Its unit keys are the
   entry prefix, a tag of their own and a position, and each value is an entry's unit key. The entry
   carries its position after the stored key, so that a removal finds it.

| order | unit key | index |
| --- | --- | --- |
| natural | ordered form | none |
| reversed | the same; the range starts descending | none |
| case-insensitive | folded text, with a stored key | none |
| insertion, access | as for a hash table | the tail counter of a list |
| a comparator of the application | a position with gaps, with a stored key | none; a lookup is a binary search over ranges |

Only the first row is tracked by entry. The others, as far as their comparator can be stored, use the
layout `WHOLE`: right, but one unit of at most 4 MB. They were refused before, or lost their order.
The layout unit names the layout, so a row can be built later beside stored data, with a new code. An
insertion index makes all insertions conflict on the tail, as those of a list do.

## What the differential test found

`StateDifferentialTest` generates 40 collections a program, from about 70 factories, 13 element types
and 5 locations, and compares 2,400 events with plain Java. After all hand-written cases passed, it found:

- `LinkedList.removeIf` and `ArrayList.removeAll` keep their earlier removals if the predicate throws,
  while `ArrayDeque` and `ArrayList.removeIf` remove nothing.
- Dropping a synchronized wrapper, to keep the size in escrow, made `instanceof HashMap` true. A stored
  sublist was likewise an `ArrayList`.
- `Map.of(...).keySet().removeAll` does not throw if nothing matches. The JDK leaves that open, so the
  generator avoids it.
- In 3 of 60 seeds, plain Java threw `ConcurrentModificationException` for ever: a sublist of an
  `ArrayList` or `Vector` stays invalid after its `removeAll` throws. That exception is best effort, so
  the generator passes an argument that cannot throw, and a hand-written case covers the partial removal.

## Cost for plain fields

One run in memory, without commit, on a heavily shared machine. Three alternating processes each, and
the best of six rounds of 50,000 in each. The new build also has the other changes since the release.

| event | version | claims | allocated, bytes | CPU time, µs |
| --- | --- | --- | --- | --- |
| add to a set, a list and a map, and get | 7e05279 | 9 | 5,792-5,872 | 2.1-3.3 |
| | new | 9 | 5,728-5,840 | 2.5-3.3 |
| the same, and iterate the map | 7e05279 | 10 | 7,736-7,864 | 3.7-6.6 |
| | new | 10 | 7,712-7,952 | 3.8-5.2 |
| create a context with the three | 7e05279 | 10 | 9,840-10,064 | 3.7-5.1 |
| | new | 10 | 9,160-9,368 | 3.2-5.6 |

The times are too noisy to show a difference. The first version allocated 6,024-6,136 bytes in the first
event; creating two maps of each field only on demand took that back.

## Still different

- A read-only collection has no identity across events, so `roles == DEFAULT_ROLES`
  [rejects its event](remaining-differences.md) if their content is equal.
- A stored view or wrapper can have another JDK class than the original: a reversed `ArrayDeque` is an
  `ArrayDeque`, and `List.of` and `unmodifiableList` are not told apart.
