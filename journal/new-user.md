# An application from the docs alone

## Problem

The examples were written with knowledge of the runtime, so they cannot show what the docs omit. As a
check, an auction house was written outside the repository from docs/ alone, before reading any source.
This is a model's trial, not a user study. It was compiled with `javac` against the built jars, so it
did not test the tutorial's Maven steps.

It has members with `BigDecimal` balances and a mutable profile, an abstract lot with English and Dutch
subclasses, bids in a sorted map, a closing timer that each bid cancels and reschedules, follow-ups to
outbid members, and deletion of closed lots.

Its 12 JUnit runs pass. Five of them each send 300 bids, six at a time, under crashes, pauses and
partitions. They check that funds are conserved, that each lot closes once, and that the outbid
notifications match the committed bids. No obstacle was a wrong result of the runtime.

## Obstacles

| obstacle | resolution |
| --- | --- |
| A test passed although its timer was rejected, and the test kit could not list dead letters | Added `SimulatedCluster.listDeadLetters` |
| The Java client refused an HTTP `request_id`, because of its method suffix | `lookUpOutcome` accepts it |
| The timer of a deleted lot closed a new lot with the same id, 50 minutes early | Documented: deletion cancels no timer |
| `catch (BidException e)` around `client.call` does not compile for a checked exception | Documented, with two alternatives |
| A method could not return `descendingMap()` or a list of `Map.Entry`; HTTP reports the latter method as missing | Documented. The Java errors name the remedy |
| `Timer` is ambiguous under wildcard imports of `dev.tenure` and `java.util` | Documented |
| The docs named no accessor of `Ref`, and did not say whether subclasses need `@Context` | Documented |
| A timer's method had to be public, so any client can close a lot early | The rule was documented; added the consequence |
| A `TreeMap` field with a comparator was refused | Already documented, and the error names the remedy |

Two product changes were not made. Failing every test that leaves a dead letter would break tests that
reject a follow-up on purpose. Declaring checked exceptions would add a type parameter to all 18 method
reference interfaces and to every call that takes one.

## Feature costs

[The table](feature-costs.md) was meant to expose a feature that is superlinear, or much slower
through HTTP. It shows neither at the sizes tried, so no code was optimized.

- **Wrong guess: HTTP doubles the latency.** The first pass gave 7.2 ms against 4.0 ms for a write. With
  a blocking socket in place of the JDK's `HttpClient` it was 4.8 against 3.8, so most of the difference
  was in the measuring client.
- **Wrong guess: storing 1 MB hits a slow path.** The first pass gave 101 ms, and two repetitions gave 29
  and 21 ms. The machine was overloaded and the nodes were cold; the cause was not isolated.
- The largest ratio of HTTP to Java is 2.9, for an exception with 10,000 records: 1.4 µs more per record.
- The highest cost per item is deletion, at 42 to 79 µs per context, over twice that of creation. It was
  not profiled.

The load average was 70 to 90 on 32 cores. A repetition on an idle machine could show smaller gaps that
this noise hides.
