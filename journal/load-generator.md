# A load generator that does not measure itself

## Problem

The generator shares the cluster's cores, and each of its delays counts as the cluster's latency. It
must send 400,000 requests/s, and start at full rate with no warm-up traffic.

## Method

It ran against one stub process with 40 loopback ports and 80 shards, which committed every request
at once. Each figure is one run of 6 s, after 2 s of warm-up at 400,000/s, on 32 cores that other work kept at
a load average of 30 to 140. Small differences are noise.

## Throughput

The first version fell seconds behind at 400,000/s under every collector. It interned the trace's ids, and
stored an index for each argument. I expected reflection in `asContext` to be the cost, and the profile did
put 47% of the sender's samples there. But nearly all were for students and few for sections, which
run the same code, so they were cache misses among 400,000 scattered strings. The arguments are now
concatenated in trace order, and a fresh string is cut for each use.

| 400,000 requests/s | clients | cores | p99 ms | worst second |
| --- | --- | --- | --- | --- |
| interned ids, parallel collector (on a busier machine) | 2 | 3.7 | 5,489 | 5,530 |
| sequential ids, parallel collector | 2 | 2.4 | 9.7 | 16.7 |
| the same with transparent huge pages | 2 | 2.4 | 5.6 | 7.8 |
| the same | 4 | 3.9 | 4.2 | 12.7 |
| sequential ids, ZGC | 4 | 5.2 | 9.9 | 17.5 |

I had chosen ZGC for its short pauses. It cost more CPU and gave no better tail. Results go into
preallocated arrays, so almost nothing survives, and the parallel collector's young pauses took 1 to 2 ms.

More clients cost more CPU, since each writes to every node once in each send interval. The default is
one for each 150,000 requests/s. At 20,000/s a write carries about one request, and the generator uses
one core; a longer interval should save much of that, but would add to the latency that matters most.

## The first second

Against the stub, p99 in the first second of a step to 20,000/s was 81 to 269 ms in four runs, although the
encoding of requests had been warmed up. The class-loading log showed the client protocol's classes and
lambdas being loaded after time zero. `DryRun` now drives the real driver and protocol against an
in-memory peer first, which gave 21, 32 and 83 ms in three runs.

The socket path and the decoding of results still start cold, so a first-second figure includes some
tens of milliseconds of the generator's own. Look-ups or reads would warm those too, but they would
also warm the cluster.
