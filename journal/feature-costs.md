# The cost of each feature

## Problem
The main job uses few of the programming model's features, so a slow one would go unnoticed. The first
figures came from a program outside the repository. `scripts/benchmark features` replaces it, and checks
every answer. All figures here are from cores that other work overloaded.

## Gaps

| gap | cause | change |
| --- | --- | --- |
| Deleting 1,000 contexts took 79 ms, and creating them 35 ms | Each deletion scanned and guarded four key ranges | One scan serves all steps. Deletion now takes 20 ms, and creation 14 ms, on a quieter machine |
| An exception with 10,000 records took 21 ms over HTTP, and 7 ms in Java | Each JSON object sorted and searched its class's members | The decoder shares the ordinary codec's merge: 13 ms against 7 ms |
| Copying a bounded view of a sorted map scanned it twice | `toArray` asked for the size | It streams. The gain was not measured by itself |
| 10,000 values of an interface took 165 ms over HTTP, and 38 ms in Java | See below | See below |

## An input that nothing had been tuned to
The benchmark's records had only an `int` and a `String`, which JSON represents directly. Records with an
`@type`, an enum, a `long`, a `double`, a `UUID` and an `Instant` had the worst ratio of all. Each value
searched every class of the application and copied the enum's constants, and Jackson serialized and
parsed each scalar again.

End-to-end runs varied threefold with the machine's load, so these are thread CPU times to parse and encode
10,000 values: the best of 60 repetitions, in each of three JVMs.

| classes in the application | before, ms | after, ms |
| --- | --- | --- |
| 9 | 29, 35, 45 | 21, 22, 22 |
| 509 | 51, 56, 59 | 20, 22, 31 |

By themselves, a `long` went from 120 to 43 ns and a `double` from 135 to 26 ns. A cached `ObjectReader` for
strings gave only 177 to 153 ns for a `UUID` and 1,220 to 980 ns for an `Instant`, and was dropped. Parsing the
`Instant` is about half of what remains. End to end this input is still the worst: 75 ms over HTTP against 20 ms
in Java. The cause of the other 35 ms is not known; the benchmark repeats it only about 30 times, so it may be warm-up.

## A false gap
1 MB over HTTP took 195 and 308 ms in two runs, and then 2.5 MB took 54 ms with the same code. The profile showed
first-touch page faults of large arrays, and the machine was overloaded. Nothing was changed.

## Not fixed
An insertion in the middle of a list rewrites the shorter side. Sparse positions would avoid that, but reading
by index would then need a counted tree, whose upper nodes every append would write.

## The figures of the first release

The median latency of each feature on three nodes, one request at a time. **Other work shared the cores,**
so use the figures to compare features, and ignore differences below a factor of two.
[Benchmarks](../docs/benchmarks.md) covers throughput and latency under load.

```sh
scripts/benchmark features --duration-ms 1500
```

| feature | small *n* | Java, ms | HTTP, ms | large *n* | Java, ms | HTTP, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| baseline: read an `int` | 1 | 0.5 | 0.9 | | | |
| baseline: increment an `int` | 1 | 1.2 | 2.3 | | | |
| send *n* follow-ups to one context, until all have run | 1 | 1.8 | 3.0 | 1,000 | 15.7 | 16.6 |
| schedule *n* timers of 10 ms, until all have run | 1 | 11.9 | 12.9 | 1,000 | 22.9 | 24.2 |
| schedule *n* timers and store them in a list | 1 | 1.2 | 2.0 | 1,000 | 9.4 | 10.6 |
| cancel those timers | 1 | 1.1 | 1.9 | 1,000 | 9.6 | 11.0 |
| cart: change a counter in *n* contexts hashed over the shards | 3 | 2.2 | 3.5 | 1,000 | 11.4 | 12.5 |
| create *n* owned contexts | 1 | 1.8 | 2.9 | 1,000 | 14.3 | 14.8 |
| delete those contexts | 1 | 1.8 | 2.7 | 1,000 | 19.8 | 20.5 |
| return *n* of the 2*n* values of a sorted map | 10 | 0.5 | 1.0 | 10,000 | 8.7 | 10.7 |
| add *n* elements to a queue | 1 | 1.8 | 2.7 | 10,000 | 29.2 | 30.3 |
| remove those elements | 1 | 1.2 | 2.1 | 10,000 | 28.8 | 32.7 |
| insert in the middle of a list of *n*, remove the last | 10 | 1.3 | 2.2 | 10,000 | 16.6 | 18.4 |
| change one of the *n* rows of a mutable plain object | 1 | 1.2 | 2.1 | 10,000 | 7.3 | 8.5 |
| add *n* `BigDecimal`s to a field | 1 | 1.5 | 2.5 | 10,000 | 3.1 | 4.1 |
| pass *n* records and store their sum | 1 | 1.8 | 2.8 | 10,000 | 9.3 | 13.0 |
| pass *n* values of an interface, each with an enum, `UUID` and `Instant` | 1 | 1.7 | 2.8 | 10,000 | 19.5 | 74.9 |
| pass and store *n* bytes | 100 | 0.9 | 1.6 | 1,000,000 | 11.2 | 18.4 |
| throw an exception with *n* records | 1 | 0.7 | 1.0 | 10,000 | 4.9 | 9.0 |
| look up an outcome of *n* strings; only HTTP decodes them | 10 | 0.2 | 0.5 | 10,000 | 0.5 | 1.8 |

HTTP adds about 1 ms, and the conversion of large values. That costs most for values with an `@type` and
a date or time.

Two small changes cost as much as the state around them. An insertion in the middle of a list rewrites
the shorter side, and a change to a mutable object rewrites the object. Keep large state in a
[tracked map](../docs/values.md#tracked-collections).

Deployment has only a command, and is not in the benchmark. At commit 76b9a72 and a load average of 70 to 90,
`tenure deploy` took 3.5 s with 3 context classes and 7.7 s with 502 (medians of three). `tenure status`,
which also starts a JVM and connects, took 2.9 s.

### Scaling

With `--scale 10`, ten times the input took 8 to 13 times as long through the Java client:

| feature | 1,000, ms | 10,000, ms |
| --- | ---: | ---: |
| send follow-ups, until all have run | 16 | 168 |
| schedule and store timers | 9 | 74 |
| cancel timers | 10 | 82 |
| cart | 11 | 106 |
| create contexts | 14 | 148 |
| delete contexts | 20 | 256 |

### Method

- One run at commit 7cab61e on JDK 25, with default options. The nodes and the client used 24 of the 32 AMD
  EPYC cores of one virtual machine, over loopback and on ext4, at a load average of about 35.
- Each feature and size has a new target context. Java and HTTP requests alternate for `--duration-ms`,
  after one full pass that warms up the nodes. Every answer is checked.
- HTTP uses one keep-alive connection to one node, without TLS or idempotency keys. Its times exclude the
  client's JSON encoding and parsing.
- "Until all have run" includes polling a counter through the Java client, which adds up to a tenth.
