# Fewer passes over an event's claims

## Problem
An event of `opening` makes 27 claims on 8.7 contexts. Headers, edges, flags and empty collections are 17 of them, and six passes parsed each.

## What was done
The plan was one guard for a context's unchanged fields. What was built keeps the guards and their stored format, and makes the reads cheap to pass over.

| change | commit |
| --- | --- |
| One pass summarizes a context's claims, with its reads as a mask of key groups. The other passes visit only its updates. Conflicts are still judged per unit | 8cbbf946 |
| Each outcome has its own entry in the access table. A common entry kept hundreds in key order, with three binary searches for each event | d601e320 |
| The claims on standing copies are reused, since most events make the same ones on the root | 9fe51e08 |
| A cursor no longer compares its previous, cold key, and a `LinkedHashMap`'s order is read once | 339eafcd |
| A run on the event loop is not validated against its own shard if nothing was written since. With assertions enabled it still is | 8dabb229 |

## Result
In one JVM on a busy machine, without I/O, an event went from 75 to 68 µs over a series of builds that had these changes and some that were dropped.
That is about 7 µs of the 184 that an event costs on real nodes. Their gains by themselves were not measured on a quiet machine, nor were `bank` and `tpcc`.

## Tried, and not merged
| change | in that JVM |
| --- | --- |
| Decode variable-width integers without a loop | 65.1 to 64.5 µs |
| With that, skip the update of the coordinator's cache for a remote context whose effects are only on units that the run assumed, or are additions to a counter that is never read exactly and is over eight such additions from a bound | 65.1 to 60.8 and 60.4 µs, with equal counts of runs and stale plans |

The second is the next step. It needs a flag for each context in `FootprintWriter`, and tests under binding limits.
