# Library calls on the event loop

## Problem

A run left the event loop before any library call without a simple bound: every `BigDecimal` operation, `StringBuilder`, format, regular expression
and stream. Business code has one of those in most events. In the first release, 64 clients that change one seller's revenue got 9,900 to 13,200 events/s with a record
of `long`, and 2,200 to 3,900/s with one `BigDecimal.add` or `String.format`. Each event then had 2.8 runs on a worker, the last while it held the contended unit.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Declare the common methods constant | `pow`, `setScale`, a width or a pattern from a client would stall every shard of the loop |
| Time the calls, and move slow methods to workers | The first slow call has stalled the loop by then |
| Rewrite the JDK's classes to count steps | `java.*` can be defined only once, and the node's own code would pay |
| Count estimates in every run | An upper bound such as text length times pattern length would refuse events that work |
| **Charge only a short run an upper bound, before the call** | |

A wrong estimate therefore costs a handoff, never a refusal.

- The rules have two more categories. A `metered` call costs 4 steps and the *content* of its operands: a step for each element, recursively, and for each 16 characters.
  An `appending` call skips its receiver, or a loop of appends would be charged quadratically.
- Digits are charged quadratically, since division and printing are. 1,400 digits exhaust the budget. Widths, counts and capacities are charged as what they allocate.
- A tracked collection is never asked for its size, which would be a read. It counts its own steps. A JDK view that may hide one, such as `reversed()`, goes to a worker unless it is streamed.
- A finite stream gets a `peek` that counts. The `filter` that endless streams get would hide the size, and `count()` would then run stages that Java skips.
  `joining` meters its elements, because a lambda can return one large string many times. For the same reason an application's `toString` is charged for its result.
- A matcher counts the characters that it reads, but `(|)(|)...(?!)` and `(?:(?:){9999}){9999}` backtrack without reading. On a worker that costs a thread; on the loop it would end the node.
  A scan of the pattern bounds the ways to match the empty string, and the pattern stays on the loop if that times its length is at most 2,048. A parser would be exact for long alternations, which go to a worker instead.
- Metering takes more bytecode than leaving the loop did, and a stored application must still load. A method of over 2,000 instructions is therefore not metered.

Going through the methods found holes in the limits of workers too: `Stream.iterate` with `UnaryOperator.identity()` and `datesUntil` counted no steps, and `pow` with an unlimited
`MathContext`, a format's width and `StringBuilder.repeat` of a character were unchecked. Linear calls took a wrapper's size for zero. `toString` of a list that
contains one list twice, 60 levels deep, ran on the loop as a constant call if its static type was `Object`.

Still unmetered: comparing or hashing one large element inside a map, a set or `sorted()` is one step, and the first use of a locale loads its data on the loop.
The warm-up loads that of `Locale.US`.

## Result

`scenario small-collection primitive-invoices library-invoices --nodes 3 --rate 100000 --seconds 6 --warmup-seconds 6`, at d4a900d. Every answer was checked.
The machine has 32 cores, and other work kept its load average at 48 to 83. The nodes talk over loopback, and a sync took 0.8 to 1.2 ms.

| order | primitive, events/s | library, events/s | ratio |
| --- | --- | --- | --- |
| primitive first | 52,482 | 46,449 | 89% |
| library first | 52,916 | 42,257 | 80% |
| primitive first | 53,458 | 45,314 | 85% |

The target was 70%. The hot loop also refuses the excess in both cases, which narrows the ratio somewhat. My first four runs lacked the leading `small-collection`, and measured the order:
in three of them the first scenario got 11,000 to 18,500/s on new JVMs, whichever it was, and the second 44,000 to 45,000/s. The other gave 45,840 and 32,270/s, with snapshots only in the second.

The contended seller of the first paragraph has no worker run any more: 6,500/s with the record, 7,700/s with the format and 7,400/s with `BigDecimal`, in 2 s each on new JVMs.
Its plain case is slower than the release's, with 9.3 messages an event against 6. The messages come from [the larger number of shards](loops.md#one-hot-context-against-the-first-release).

## The cost of the instrumentation

Every rewritten method found its run in a `ThreadLocal`, twice if it passes counters, and a context's method reported its entry and exit through an interface. The node's compiler
options keep every receiver type, so those calls were never inlined. `ContextState` is a class with one subclass, and holds the scope. In unchecked profiles of registration
on a shared machine, entering methods went from 1.1 to 0.4 µs an event, and the look-ups from 0.6 to 0.3 µs. All hooks together take about 2 µs and 200 bytes.
Reusing the scope would save those bytes, but an old object that points to a run's young ones pays a write barrier; I did not try it. The handoff to a worker is unchanged.

## Features, timed again

`features --duration-ms 500`, alternating d4a900d and the release twice, at load averages of 56 to 82. Ignore differences below a factor of two. `--home` cannot
measure the release, whose wire version differs, so each ran its own benchmark. Times are in ms, for the large input.

| feature | Java | in the release | HTTP | in the release |
| --- | --- | --- | --- | --- |
| read (small) | 0.7, 0.9 | 0.6, 0.4 | 1.5, 1.8 | 1.1, 0.8 |
| increment (small) | 1.6, 1.7 | 1.1, 1.1 | 2.9, 3.2 | 1.8, 1.9 |
| follow-ups to one context | 27, 38 | 19, 24 | 29, 34 | 19, 27 |
| due timers | 32, 49 | 24, 30 | 32, 43 | 26, 34 |
| store timers | 15, 37 | 11, 12 | 19, 38 | 11, 15 |
| cancel timers | 18, 36 | 13, 11 | 14, 35 | 11, 15 |
| cart | 11, 22 | 10, 16 | 12, 32 | 10, 16 |
| create contexts | 20, 42 | 15, 27 | 18, 31 | 16, 30 |
| delete contexts | 19, 38 | 20, 35 | 19, 34 | 21, 44 |
| sorted map | 8, 10 | 9, 8 | 9, 12 | 10, 11 |
| add to a queue | 20, 21 | 38, 43 | 23, 28 | 34, 34 |
| remove from a queue | 18, 34 | 41, 46 | 18, 35 | 50, 43 |
| insert into a list | 15, 25 | 19, 20 | 15, 25 | 20, 25 |
| mutable object | 15, 18 | 7, 6 | 16, 18 | 9, 8 |
| decimals | 5, 7 | 4, 4 | 7, 7 | 5, 5 |
| records | 9, 14 | 12, 10 | 21, 40 | 17, 14 |
| subtypes | 22, 36 | 21, 31 | 93, 214 | 73, 103 |
| bytes | 11, 14 | 14, 11 | 25, 50 | 23, 21 |
| exception | 10, 11 | 8, 8 | 19, 24 | 10, 12 |
| look-up | 1.3, 1.5 | 0.8, 0.8 | 5.5, 6.6 | 2.6, 2.4 |

A first run had shown large HTTP bodies three to four times slower than in the release. The nodes' built-in warm-up was running during it, so the benchmark waits for that.

| gap | cause | state |
| --- | --- | --- |
| A fan-out to 50,000 contexts: 390 to 560 ms, against 150 to 260 | The sender reads, guards and logs each [recipient's header](follow-ups.md). A quarter of its run inserted random keys into the outbox's tree | Streams are stored in key order, with one digest each. One profiled run went from 284 to 204 ms of CPU; the latency, 310 to 690 ms on a busier machine, shows no gain. The guards stay |
| JSON arguments | Each object filtered its members in a stream, and encoded each default again: about a sixth of the encoder's samples. Parsing an `Instant` is another fifth | Members are resolved once for each body. The gain is below the noise of the table |
| A large mutable object | A changed value is decoded and encoded once more, in case only its version differs: a quarter of the run | [Only the part that differs](#large-values-and-responses) is decoded again |
| Large HTTP responses | They are encoded twice, to count and to send, and each 16 KiB waits for the socket's thread | [Once, and in one write](#large-values-and-responses), while the node has the capacity |

## Large values and responses

**A changed mutable value.** A read must not become a write because an older version encoded the value, so unequal bytes are not enough.

| option | why not |
| --- | --- |
| The reader reports an older encoding | Every scalar, shape, record constructor and comparator would have to report, and one omission turns reads into writes |
| Encode each value once more when it is loaded | Readers would pay too |
| **Decode and encode only the innermost part that contains the first differing byte** | |

If that part still differs, or the byte is in a container's count, the value has changed. Otherwise the whole value is checked as before, so the shortcut never answers "unchanged".
The descent stops where decoding can move or replace a part: a set, a heap, a map with composite keys, an object with an id, a record with computed components.
That container is then the part. So is an object in which a member changes to or from its default, since its count differs; for the outermost object that is still the whole value.

**A large response.** The first pass has to stay: it finds a decoding error or the size limit before the status is sent, which chunked transfer coding could not report.
It keeps its output while it obtains permits from a pool of 1/64 of the heap, and the response is then one write. Without permits it drops the output and streams as before.
The pool is separate from that of the encoded results, or kept JSON would cause refusals. Netty copies a write to direct memory, so the pool's size can be held twice.

`features mutable-object exception look-up --duration-ms 1500`, alternating a7293f0 and both changes three times. Three nodes without their own warm-up and the client shared 6 cores, over loopback,
at load averages of 30 to 73. I did not measure the sync time. Times are medians in ms, for 10,000 elements. The first row depends only on the first change, and the others only on the second.

| feature | Java, before | after | HTTP, before | after |
| --- | --- | --- | --- | --- |
| mutable object | 12.0, 16.0, 18.6 | 10.1, 11.0, 11.8 | 13.8, 17.6, 19.2 | 11.6, 12.9, 13.8 |
| exception | 9.5, 11.8, 13.2 | 9.2, 10.8, 12.5 | 22.1, 24.7, 21.4 | 10.9, 14.0, 14.8 |
| look-up | 1.4, 1.5, 1.4 | 1.3, 1.4, 1.8 | 6.8, 6.7, 12.0 | 3.7, 4.2, 11.6 |

My first run ended in an `EOFException`. The benchmark opened its HTTP connection before it waited for the nodes' warm-up, and a node closes one that is idle for 30 s. It connects afterwards.
