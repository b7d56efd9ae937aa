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
