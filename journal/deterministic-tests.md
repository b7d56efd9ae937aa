# Tests that give one verdict on any machine

## Problem
CI failed in `HttpOverloadIT.unfinishedBodies`, which had passed many times, and `StorageLimitIT` had reported
`unknown` outcomes twice on a loaded machine. Every test that uses processes, sockets or threads was read, and each `*IT` class was
run confined to two cores of a shared machine. That found two faults of the product, and five of tests.

## Unfinished bodies
The test sent 100 bodies of 4 MiB without their last byte, and expected 429 on the last connection. Four fit into the node's 16 MiB.

The first suspects were a 429 that a reset destroys, and a timeout. Neither was the cause. The client's socket buffer holds most of a body, so a slow node reads many
at once, and any four may be admitted. Printing their indexes gave 0, 1, 2, 3 on free cores, 0, 1, 2, 81 on four, and 1, 2, 4, 99 with an interpreted node. The last
connection then rightly gets no response, and is closed after 30 s. The test requires 96 responses, all with 429.

## Unknown outcomes in a burst
The burst of 600 reads and writes of 1 MB, on three nodes of 160 MiB, failed in 4 of 4 runs on two cores.
**Wrong guess:** collections. The longest pause was 193 ms. A trace of each copy, from its sending to its arrival and reply, showed three causes.

1. A request got `NOT_LEADER` twice, so no copy was live, and its refusal was certain. The client sent a third copy 6.2 s after the submission, with a timeout of 1 ms.
   The answer came late, and the outcome was `unknown`. Such a request is not sent again.
2. Copies of 36 bytes took 3 s over loopback. Linux had let megabytes of earlier requests into the socket buffers, which grow to 4 and 32 MiB. The client sheds only what the kernel
   has not accepted, and a copy's timeout starts on arrival, so the node's deadline fell after the client's. In one run 123 outcomes were `unknown` without any election.
   Both buffers are set to 512 KiB. That bounds one connection's requests to about that much per round trip, which was not measured over a long link.
3. A leader logged a refusal at 6 s, and lost its majority before that committed. `unknown` is the promised answer to this.

| code | runs with `unknown` or `no majority` |
| --- | --- |
| before | 4 of 4 |
| with the first change | 1 of 3 |
| with both | 1 of 8, by the third cause |

One version of the burst tests accepted those two outcomes whenever the nodes counted a leader timeout. Its review rejected it as looser: on two cores nearly every run has such a count,
including the one with 123 `unknown` outcomes. The tests keep their assertions, since a burst should cost no leader its majority. `ClientProtocolTest` and `TcpNetworkTest` guard the first two causes.

Not solved: a copy's timeout still excludes its transit, and a resent copy carries its whole payload behind the first one. An absolute deadline would need the client to know the node's clock. [Later traces](transport-cost.md#unknown-outcomes-without-an-election) found other causes.

## Other races

| test | it depended on | replacement |
| --- | --- | --- |
| `BenchmarkCommandIT` | a fetch within the one measured second; a run on two cores had none | `FlightRecordsTest` records fetches in the simulator, with the same settings |
| `HttpShutdownIT` | a poll of `/ready` within the notice period of 1 s | an unread response keeps the node running until the poll has succeeded |
| `SilentConnectionTest` | an ephemeral port staying free until the node bound it | a port below that range |

## Duration
Maven took 564 s on 32 cores, along one chain of modules: core 75 s, instrument 70 s, server 202 s, chaos 10 s and system tests 195 s. Each module ran its unit tests in one JVM, and
`BenchmarkCommandIT` alone took 144 s. So unit test classes run in parallel like `*IT` classes, and that class is three.

Nodes of `cluster start` ran their warm-up in tests. None does, except in `WarmUpIT` and the tutorial, and the benchmarks' tests use only the first compiler.
With these options the benchmarks' real-process tests took 314 s on two cores. The gain of each change by itself was not measured.

Building all modules first, and then testing them all at once, was not tried: it would put more clusters on the same cores.
