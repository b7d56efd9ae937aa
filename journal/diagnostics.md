# Explain an event without slowing the others

## Problem
In a trial as a new user, a bug two calls deep arrived as `ArrayIndexOutOfBoundsException: Index 17 out of bounds for length 4`, with only the
client's frames and no cause. No node logged it. One SLF4J call gave about 80 violations at load. No metric named a method, and JaCoCo
reported 0 of 128 lines after passing tests. The constraint: at 100,000 requests/s most requests can be rejections, and a run takes about 1 µs.

## Which rejections get frames
| option | verdict |
| --- | --- |
| All | The application's exception classes had `fillInStackTrace` removed because it costs several runs. Encoding and decoding come on top. Not built |
| Only classes that the application does not define | `throw new IllegalStateException("sold out")` is what the tutorial teaches, so frequent rejections would pay. The application's own classes would never have frames, not even in a test |
| A constant for each `throw` instruction | Free, but one frame, and none for the JVM's own exceptions. Not built |
| **A token bucket for each exception class and event method: 100 at once, then 10/s** | Chosen. A test or a developer gets frames for everything, a flood pays one read of the bucket, and a rare bug has its own bucket |

Causes are outside the budget: a program may branch on `getCause()`, so that must not depend on load. Code cannot read frames, so the budget
cannot change a run. For the same reason a bug's text is formatted from the encoded bytes, and not by calling `toString` only when there are frames.

One run through `ApplicationRunner` with the budget exhausted, old and new alternately in three JVMs each. Each figure is the thread's CPU time in the
best of 12 rounds of 200,000 runs. The machine was busy, so the bytes are the result, and the times only exclude a large change.

| run | bytes before | bytes after | ns before | ns after |
| --- | --- | --- | --- | --- |
| returns | 1,840 | 1,864 | 665, 541, 540 | 612, 574, 543 |
| throws the application's class | 2,176 to 2,192 | 2,240 | 850, 1,340, 940 | 982, 1,288, 1,720 |
| throws `IllegalStateException` | 2,824 | 2,872 to 2,888 | 1,984, 1,377, 1,751 | 1,722, 1,682, 1,990 |
| indexes past an array | 3,016 | 3,120 | 11,227, 10,720, 12,022 | 9,952, 10,901, 11,406 |

The 24 bytes are new fields of existing objects. The cost of a rejection within the budget, and the effect on a cluster's throughput, were not measured.

Frames and causes are a prefix of the exception's encoding that starts with a zero byte. No stored outcome starts so, and the old tail is positional, so
stored outcomes need no migration. The request id travels as a separator frame: `Outcome.Rejected` keeps its components, a blocking call's exception has the id too,
and every printed trace leads to the node's log. HTTP shows frames only on request, since services pass responses on to browsers.

## What is a bug
The first rule was "neither defined by the application nor in `throws`". It logged the tutorial's "sold out" at `ERROR`. Now an `IllegalStateException`
or `IllegalArgumentException` is declared if its top frame is the application's, so a duplicate key in `Collectors.toMap` is still a bug. Without frames it counts as declared.
The price: a deliberate `throw new IllegalStateException("unreachable")` is not logged, though its client gets the frames.

## Logging
The factories of SLF4J and `System.Logger` are rewritten to return one logger class, which appends to its run. The coordinator writes the lines of the run
that was validated. `org.slf4j` is shared with the node as `dev.tenure` is, so a bundled copy is ignored.

- **Levels.** Asking the node's level in `isDebugEnabled` would make steps, reads and side effects differ between nodes. Every level is enabled and formatted instead, and the node
  filters afterwards. A disabled line therefore costs its formatting. Lines below `INFO` have their own limit, or they would displace the written ones.
- **SLF4J's formatter catches `Throwable` from `toString`,** which includes the error that aborts a run at a cache miss. Arguments are rendered before it sees them.
- **Output** is on its own thread with a bounded queue. A full pipe would otherwise stop a loop, and with it elections.
- Lines are not replicated. Putting them in the plan would make them exactly once, at the price of log space on three nodes.

## Slow events and metrics
Each event has one `EventTimeline` of about 90 bytes, and reads the clock at each change of phase. As a superclass of `Event` it would allocate nothing; composition was
preferred, since `Event` is already the largest class. A pool is unsafe, because an event can outlive its request. A follow-up also allocates its `RunReport`, the only source of its method.
The limit on lines is for each method: under one limit, the events that wait for a long report would displace the line that names it.

A request's method id is read from the payload with a reused reader, and found by open addressing. Only ids that the application has get an entry, so a client cannot create labels.

## Coverage
The agent skips classes without a code source. With one, it would key its probes by the checksum of the rewritten bytes, which no report matches.
Instrumenting before rewriting would show the probes to the analyses of escrow, identity and record constructors, so a test under coverage would run other plans than production.
Instead JaCoCo's own flow analysis finds the positions in the original class, labels mark them, and the probes are inserted last, into the agent's array for the original checksum.
`CoverageTest` requires the same probe arrays as the agent gives for plain calls. The bank example's tests now cover 77 of its 86 lines. This uses `org.jacoco.core.internal.flow`, so that test guards an upgrade of JaCoCo.

## Size
About 2,900 lines added, a third of them tests and docs, and 140 removed.
