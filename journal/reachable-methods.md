# Validating reachable methods, not whole libraries

## Problem

Every method of every class that a context referred to had to follow the class rules. One call of Guava's `checkArgument` gave about 1,900 violations,
`StringUtils.isBlank` 500 and a three-line Kotlin class 600, and none named the user's class.

## Decisions

**Whole classes first, reachable methods if that fails.** One mode would be simpler, but dead code is part of today's schemas: it adds subtypes of `Object`
fields, and its `==` decides which values keep their identity. So an application that passes whole is loaded as before. The choice must be the same on every node, so
an initializer that runs out of stack or memory does not lead to the second attempt. The first attempt stops at its first forbidden JDK call.

**Rapid type analysis, on ASM's trees.** A virtual call reaches the classes that reachable code instantiates. The JDK is not analyzed: it may call any override of its methods.
The roots are the contexts' methods, and the constructors and setters of whatever the codecs can decode. I did not try ProGuard, R8, SootUp or WALA. Each would add megabytes and its own class model
to every node, and the hard part, which is the codecs' roots and the static state, would remain.

**Unreachable code is removed, not skipped.** An override becomes a stub that rejects the event, since removing it would silently run the inherited method.
A mistake of the analysis therefore cannot run unchecked or uncounted code. What remains goes through the same passes as any application, so steps, deadlines and hash codes need nothing new.

**A write barrier protects a library's static state.** `IntMath` has tables, `ImmutableList` has an array, and `ImmutableSet.of()` has a lazy field.

| option | verdict |
| --- | --- |
| Refuse them | Refuses `IntMath` and the immutable collections |
| Prove that no code writes them | Needs a flow analysis over all methods. A generic `checkNotNull` would merge every array. Not built |
| Copy them for each run | A static counter would silently start again, which Java does not do. Not built |
| Record the objects after initialization, and check each write | Chosen. It is exact, and only applications with libraries have it |

A write to a field with Error Prone's `@LazyInit` is skipped for such an object, so the cache stays empty and every run counts the same steps.
The barrier cannot see into a JDK collection. A static `HashMap` is accepted only if every reachable read of its field is the receiver of a look-up.

**The contexts' own packages keep the strict rules.** A jar does not say which classes the user wrote. The package decides only whether an error comes at the load or in an event, so a wrong guess is safe.

**A few patches are for named libraries** (`LibraryPatches`). Reachability alone was not enough: `checkArgument` can reach a logger, in a `catch` block, and every Kotlin null check can reach `Thread.getStackTrace`.

## Measurements

`LibrarySurvey`, in the tests of `tenure-instrument`, gives each public method an application of its own, runs it, and compares the result with plain Java.
It covers only the methods for which it has operands, with one set of operands each. I tuned to the first 500 of each of the first three libraries, in the order of seed 1. The table has the rest.

| library | methods not tuned to | accepted | main refusals |
| --- | --- | --- | --- |
| Guava 33.5.0: `base`, `collect`, `math`, `primitives` | 980 | 97% | concurrent and synchronized collections |
| Kotlin 2.3.0: collections, text, ranges, sequences, comparisons, math | 1,648 | 99% | `Random`, `lazy` |
| Commons Lang 3.20.0, all | 950 | 75% | half are `SystemProperties`; randomness, threads, `Date`, reflection |
| Commons Collections 4.5.0 | 300 | 81% | `NumberFormat` |
| Commons Text 1.14.0 | 101 | 55% | `Class.isAnonymousClass`, which was allowed afterwards; `CharBuffer` |
| Commons Math 3.6.1 | 300 | 44% | its exceptions use `MessageFormat` |

With the tuned methods included, all 581 of `Preconditions`, `Strings`, `Joiner`, `Splitter`, `IntMath`, `LongMath` and the immutable collections are accepted, and 278 of 279 of `StringUtils` and `Validate`.
No accepted call was rejected when it ran. 22 results differed, all in the iteration order of a hash table, as documented. All accepted Guava methods together load as 802 classes.

What the steps gained, on the tuned samples:

| step | Guava | Commons Lang | Kotlin |
| --- | --- | --- | --- |
| Reachability, the barrier, traps for calls in handlers, Kotlin's null checks (300 methods each) | 43% | 65% | 98% |
| Traps for fields too (`Level.WARNING`, 41% of Guava's sample), `ImmutableMap`'s `IdentityHashMap` (11%), `identityHashCode` in `hashCode` (2%), look-up tables (500 each) | 97% | 66% | 98% |
| Stubs for `parallelStream`, unread `ThreadLocal` fields, tables in instance fields | 98% | 68% | 98% |

Times on 10 cores of a shared machine with a load average of 55, so they are upper bounds. The first two columns are the main thread's CPU time for selecting and loading in a new JVM, five alternating runs. The others are wall times of three runs.

| jar | load before | load now | `tenure check` | `tenure deploy`, one node |
| --- | --- | --- | --- | --- |
| 3 classes, 3 KB | | | 0.6 s | 0.8 to 0.9 s |
| Registration, 45 KB | 663 to 741 ms | 584 to 737 ms | 0.9 to 1.0 s | |
| Guava and Commons Lang, unused, 3.7 MB | 649 to 714 ms | 537 to 661 ms | 0.8 to 0.9 s | |
| The same, 72 classes used | refused | 902 ms, one run | 1.5 s | 1.7 to 2.1 s |
| Kotlin, 1.8 MB, 162 classes used | refused | 1,005 ms, one run | 1.5 to 1.7 s | |

Registration selects the same class files as before. With the second mode forced on, the tests of `tenure-instrument`, which include its generated programs, pass, except the one that asserts the first mode.

## Wrong guesses

- **A lambda's captured collection counted as a look-up table,** since no analyzed code reads that field. That would have let events share an `ArrayList`. An existing case of `ClassRulesTest` caught it.
- **The first deployment with Guava asked to confirm that every string and number had become comparable by identity.** `Lists.equalsImpl` starts with `==` on two `Object`s. I listed such comparisons in a sample of 1,200 methods:
  apart from `Equivalence`, they are shortcuts or concern the library's own objects. They are now ignored in these three libraries. In any other they count.
- **Guava's internal classes entered the schema,** as subtypes of an `Object` field, and a deployment asked about their `transient` fields. A class of another organization now has to be declared to be stored.
- **ASM's `SourceInterpreter` is not cheap.** Finding the receiver of a look-up with it ran for over 5 minutes on the 7,000 branches of `LongMethodTest`. `MarkingInterpreter` follows one value.
- **Setters are entry points.** The runtime calls them for a client's input.

## Checks at the founding

`tenure node` cannot apply the checks for `transient` and for Jackson annotations: a node with an empty disk may be a replacement in a cluster that is older than they are.
So `tenure found` asks the founder for them just before it founds, and `cluster start` applies them when its directory is new.

## Not solved

- A library's collection cannot be stored or returned.
- The analysis ignores branches. One forbidden call on an error path outside a `catch` block refuses the method, as in Commons Math.
- The stored bundle has whole class files. Kotlin's large facades took 1.8 of its 4 MB.
- The barrier's cost for an event was not measured. It is a look-up of the target's class in a small set, for each array store and each write to a non-final field of a plain object.
