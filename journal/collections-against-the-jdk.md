# Comparing every method of a tracked collection with the JDK's

## Problem
Testers found differences one at a time: `forEach` [skipped an element](bugs/list-for-each-skips-element.md) after a removal,
`Class.isInstance` [disagreed with `instanceof`](bugs/class-is-instance-sees-view.md), and a loop over exactly 16 keys threw where 15 or 17 did not.
`CollectionDifferentialTest` compares a hand-written list of operations, so it missed every inherited default method that nobody had listed.

## Rule
**A tracked collection does what the JDK's does. Where the JDK detects a concurrent modification, it throws too or visits every element.**

`CollectionInterfacesTest` finds the methods by reflection, follows one level of views and every iterator, and passes functions that add, remove or throw at each element.
That is 46,900 cases on eight classes, in about 3 seconds.

| found by its first run | action |
| --- | --- |
| `forEach` and `forEachRemaining` of a list skip an element (known) | `TrackedListIterator` has the final check |
| The iterators and `removeIf` of a *sublist* do too (new) | see below |
| `replaceAll` of a reversed linked list visits in the other order (new) | delegates, and so does `sort` |
| The sublist's `removeIf` keeps earlier removals if the filter throws (new) | documented; the interface promises neither |

## Options
- **Match every `ConcurrentModificationException`.** Rejected. A recursive `computeIfAbsent` and a `put` in the last iteration of `forEach` work today and lose nothing, so matching would only break programs.
- **An own sublist class,** about 70 lines, and a new case for the alias detector and the shape classifier. Not built. `AbstractList`'s sublist asks the list's iterator for `nextIndex` in `hasNext`, so a check there closes the skip in 3 lines.
  Cost: a `for` loop over an `ArrayList`'s sublist that removes the second last element throws, where the JDK silently skips the last one. `nextIndex` also throws on a stale iterator.
- **Wrong guess:** that check applied to linked lists too. The test showed that it rejected a removal in the last iteration, which `LinkedList` allows.

## The other fixes
- `Class.isInstance` and `cast` use the hooks of `instanceof` and casts (`ClassHooks`).
- `EntryIterator` reads the next page when it returns the last entry of a page, and not in `hasNext`, after the loop's body. Cost: a loop that stops at exactly the 16th entry claims the second page.
- An unassigned field is stored as null in any field, map value and list element. It stays a rejection in keys, sets, arrays and `Optional`. Storing null in *every* location was one line shorter,
  but an `ArrayDeque` or `TreeSet` with a null element cannot be decoded again.
- The result of `partitioningBy` is an unmodifiable hash map, whose stored order is also false, true.

## Size
226 lines added and 14 removed. This rule deletes nothing: half of it is the iterator that `AbstractList` keeps private. No time was measured.
