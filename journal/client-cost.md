# A client that is never the limit

## Problem
The load generator must offer 300,000 requests/s through the ordinary Java client, and its own delays count as the cluster's latency.
At 20,000/s its network thread was 62% busy, and it added about 0.7 ms. A trace of 12 million requests took 11 minutes to generate and 6 to check.

## Method
`registration replay` ran for 9.5 s without warm-up against a stub process: 40 loopback ports and 80 shards on four threads, which commits every request at once.
So there are no syncs, and every latency below is that of the generator, the stub and the kernel. Thread CPU time is from seconds 3 to 8. The 32 cores were shared, at a load average of 27 to 160.
Runs at 150,000/s and above, and the comparisons of send intervals and of the result, had a nice value of -10. Unless several values are given, a figure is one run, so small differences are noise.

## Result
Three alternating runs. Nothing was refused or unknown.

| | before | after |
| --- | --- | --- |
| 20,000/s: median, ms | 0.55, 0.62, 0.61 | 0.26, 0.30, 0.42 |
| 20,000/s: p99 of the first second, ms | 82, 107, 37 | 1.3, 7.4, 21 |
| 20,000/s: CPU of the process, µs per request | 39, 37, 34 | 48, 49, 41 |
| 300,000/s on one client: p99, ms | 274, 182, 2,171 | 16, 35, 39 |
| the same: CPU, µs per request | 4.7, 4.8, 7.1 | 4.3, 4.4, 4.6 |
| allocation, bytes per request | 2,400 | 1,850, with about 200 saved by concurrent changes to the codecs |

One client with the default callback thread also kept up with 300,000/s, at 6.4 µs a request and with no send interval. Three clients kept up with 450,000/s.
After the stub was stopped for 1 s, the generator was back at its usual latency within a second, at 150,000/s and at 300,000/s.

## Where the time is
I expected objects to be the cost. At 20,000/s they are a fifth of it: a write carries one request, and takes 14 µs on loopback, because the sender also runs the receiver's
network stack and wakes it. Reads and `epoll` take another 7 µs. At 300,000/s the system calls are shared, and the network thread spends 1.7 µs on a request, much of it
in cache misses on objects that the submitting thread wrote. The submitting thread takes 1.1 µs.

## Steps
| step | gain by itself |
| --- | --- |
| The dry run uses real sockets, to nodes in the same process, and gets results. The in-memory peer had left Netty and decoding cold, and its classes made compiled code deoptimize at time zero | first second at 20,000/s: 83 and 102 ms to 39 and 38 |
| One dependent stage per request instead of two | 90 bytes |
| A reply finds its request in its session's ring. Submitters push onto a stack that the loop takes once per iteration. A future is also its callback and its task. These three were timed together | 300 bytes. At 300,000/s on one client, the previous version fell 1.1 s behind, with collections of 50 to 85 ms; this one kept a median of 3.2 ms |
| The first exception of a class is decoded in the background | The class-loading log of a run on real nodes showed the network thread held for 20 ms, which is 2% of a second's requests. Not timed otherwise |
| The dry run also gets `NOT_LEADER` and unlogged replies | The first probe of a run had deoptimized six methods of the request path, and deoptimizes one. Not timed |
| The send interval grows with the square of the rate: 0.05 ms at 20,000/s instead of 0.32 | See below |
| 4,096 submissions in an iteration instead of 1,024, since each iteration writes to every node | Better in one pair of runs, and equal in the other |

| rate | send interval, ms | median, ms | CPU, µs per request |
| --- | --- | --- | --- |
| 20,000/s | 0.32 | 0.57 | 32 |
| | 0.1 | 0.31 | 44 |
| | 0 | 0.26 | 43 |
| 150,000/s | 2 | 2.9 | 6.2 |
| | 0.5 | 1.6 | 8.1 |
| | 0.1 | 1.4 | 8.7 |

At 20,000/s latency is the goal, and 0.3 ms is worth a fifth of a core. At 150,000/s cores are scarce, so the interval stays at 2 ms.

## Not taken
- **Several loops in one client.** One loop reached about 330,000/s on this machine. More loops would run direct callbacks concurrently, and split the limits and the cache of home shards.
  A second client gives the same throughput, and the generator opens one for each 150,000/s.
- **The default callback thread in the generator.** It costs 8 µs a request and 0.05 ms at 20,000/s, and 1.8 µs at 150,000/s. The generator keeps direct callbacks.
- **Compact object headers** saved 160 bytes, and the first second was worse in three runs of three. **Default inlining** made no difference that the noise did not hide.
- **Encoding** still allocates about 1 KB: three context keys, and two buffers with their copies. It is on the submitting thread, which is not the limit.

## Generating and checking traces
Both programs stay Python, so that the checker shares no code with the product. Neither uses less CPU; both use more processes.

| elapsed, at a load average of 20 to 120 | before | after |
| --- | --- | --- |
| generate `opening`, 5.25 million requests | 125 s | 35 s |
| generate `opening`, 12 million | 11 min, in an earlier run | 86 s |
| generate `real-shape`, 5.25 million | 232 s | 56 s |
| check 5.25 million | 167 s | 25 s |
| check 12 million | 433 s | 61 s |

**The checker** has three stages: blocks of lines, partitions of students, and departments, since a rejection's three counters are in one department. The checks are unchanged, except that a record and
its trace row are compared by a keyed 64-bit hash. On 400 randomly corrupted histories, with 23 kinds of violation, the old and the new checker reported the same count of every kind.

**The generator** splits the students into 16 groups, whose Poisson processes are merged. The groups share only the seat counters, and divide the free seats before each round of 80,000 requests.
A seed gives another trace than it did before, and the same catalog. I ran the merged traces serially to see what the division costs:

| share that commits | `opening`, 12 million | `real-shape`, 5.25 million |
| --- | --- | --- |
| one process | 97.3% | 97.6% |
| each group's part rounded up | 95.1% | not run |
| rounded up until the counter has been full once | 96.7% | 96.3% |
| rounded up until a fifth is free, then exact (chosen) | 97.1% | 97.4% |

Rounding up lets several groups take one last seat. Dividing exactly throughout would hide a section with ten seats from six groups, and was not tried. At 5.25 million, `opening` has 98.93% either way.
