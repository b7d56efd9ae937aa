# Bounding a run's memory and library calls

## Problem

Steps bound application code, and not the JDK's. A loop that kept 1 MiB arrays ended its node. Sixty follow-ups with a
backtracking pattern took 247 threads in 50 s, since each retry started beside the abandoned run, and no correction could be deployed.

## Memory

Only the last option was built.

| option | why not |
| --- | --- |
| Count `new` in rewritten code | Misses `StringBuilder`, boxing and every collection's growth |
| Limit the thread's allocation counter | Counts garbage. An event that formats many strings allocates far more than it retains |
| Collect, then measure | A full collection pauses the event loop |
| **The lesser of the thread's allocation and the old generation's growth** | |

Both are upper bounds of what a run has made long-lived, and the young generation has its own bound. The error is on the safe
side: other threads' promotions, and temporary humongous arrays, are charged to a run that allocates much. Runs on the event loop are not measured.

The check precedes each unbounded library call and each large array, and ends each slice of steps. One call can allocate everything, so
sizes in operands are checked first: `repeat`, capacities, `copyOf`, multidimensional arrays. `IntStream.range(0, MAX).toArray()` allocated
at once because the step-counting `peek` kept the stream's size; a `filter` hides it.

When all runs together exceed the limit, refusing whichever checks next would make dead letters of innocent follow-ups, and restarting
all would let none finish. One keeps running, and the others restart. With a heap of 256 MiB, five kinds of endless allocation are refused,
24 concurrent runs of 32 MiB leave the node running, and a run with 512 MiB of garbage commits (`RunEnvironmentIT`).

## Time

A thread cannot be stopped. A matcher reads its input through `CharSequence.charAt`, so a wrapper counts steps there. The sixty follow-ups then
leave 1 more thread after 50 s, and the deployment succeeds. A pattern that backtracks without reading input is not covered.

Numbers offer no such hook, so their operands are limited. Single calls on JDK 25, on a busy machine:

| call | time |
| --- | --- |
| print 1,000,000 digits | 2.0 s |
| print, parse 100,000 digits | 0.04 s, 0.23 s |
| `gcd` of 100,000 digits | 2.9 s |
| `modPow` of 2,500 digits | 1.2 s |
| find a prime of 1,233 digits | 6.8 s |

The first limit for primes, 2,500 digits, was a guess, and the last row halved it. Printing can happen inside any
`toString`, on the event loop, so a client's numbers are limited when they are decoded.

Quadratic calls were at first left alone, since a limit on the product of their sizes would refuse calls that are fast on ordinary data.
`removeAll`, `retainAll`, `containsAll` and `disjoint` call back into their argument for each element, so a wrapper counts steps there, as for a matcher.
Two sets are not wrapped: their lookups are not linear, and a sorted set has to be seen as one. `indexOfSubList` is replaced by a counted loop. A string offers no
callback, so a search whose product of lengths exceeds 2^30 is preceded by a scan that counts its comparisons. Ordinary text fails a position after a few
characters and passes; 3.8 million equal characters are refused. The scan ignores early matches and start indexes, so it can refuse repetitive text that matches at once.

A loop of single calls that count as one step but take linear time, such as `LinkedList.get`, saw its deadline only every 65,536 steps.
Counting the receiver's size would need a list of such calls, and a type test in every `List.get`. A worker polls its deadline, a volatile read, every 256 steps instead.
Memory is still measured every 65,536, and the event loop keeps its long slices. The cost on workers was not measured.

## The node's defaults

Setting the JVM's locale covers every use, but not the charset, and not the simulator, which shares its JVM with the test. Rewriting covers those, but
not uses inside the JDK, such as `%tH`. Nodes do both. The rewriter has no list for most calls: a method with an overload that takes one more `Locale` or
`Charset` gets that argument. The locale is `Locale.US`, since the root locale prints `MMMM` as `Jul`.

Time zone rules have [their own entry](time-zone-rules.md).

## An idempotency key moved the event away from its data

A key selects the shard that admits the request, so 3,000 reads of a map were 3,000 fetches and as many runs: refused after 6 s, against 11 ms without a key.
Handing every keyed event to its context's shard would cost the common small event its parallel commit. Reading ahead in proportion to the entries read, as scans do,
pulls a large map into the cache for a few random keys. So a keyed event is handed down after its eighth fetch from that shard. The first version did that to every event, and decoded its payload, which the commit protocol treats as opaque; `LargePlanTest` failed on both. An exclusively admitted event is not, since a hand-down does not carry its rank.
