# A writer at a gate gives up only what is awaited, and the reader gives way

Supersedes the rules on outranked writers and on the fallback in [large reads](large-reads-on-snapshots.md).

**Problem.** `administration` had a p99 of 44 to 53 ms against a target of 30. Under `scatter` it had 97 ms, with 8,046 refusals in the first three seconds and 13% of the gates timed out.
With 7 cores of steal it collapsed under `ownership` too, and stayed collapsed with idle loops: 165 gates timed out, 78 reads fell back to taking access, and 38,821 requests were refused.

## Causes

They were separated in the simulator: 40 nodes, 120,000 students, 20,000/s for 1+2 s, a sync of up to 0.9 ms a step, and a minimum duration for each loop iteration that writes.
At 1.8 ms that gives the p50 of real processes. Each figure is one run; CPU time is not modelled.

| p50 / p99 in ms | without audits | before | after the first rule |
| --- | --- | --- | --- |
| `ownership`, iterations of 0.7 ms | 5.2 / 13.7 | 5.3 / 16.8 | |
| `ownership`, 1.8 ms | 8.4 / 23.3 | 8.4 / 29.7 | 8.6 / 27.7 |
| `scatter`, 0.7 ms | 5.9 / 12.7 | 6.3 / 31.0 | |
| `scatter`, 1.8 ms | | 9.7 / 46.3 | 9.9 / 29.3 |

**The wrong guess** was that the two waits of 8 ms explain the 50 ms under `ownership`. Of 982 outranked writers only 220 reached the end of the grace, and removing both waits gained 2 ms.
Most of the tail is there without any audit: 25.8 ms on real processes (32 cores, loopback, sync 0.9 ms, no steal). `leave_department` has twice the p50 of other writes, and `set_capacity` waits for the enrollments that the trace sends with it.
The audits are 0.5% of the requests and mostly take over 30 ms themselves, which uses up half of what a p99 allows.

Under `scatter` the guess was right. The gates of one read close at different times, so many writers hold one shard and meet the gate on another. Each kept the read, and so all other writers, waiting for its grace (3,803 in 2 s).
It then gave up everything, took an unlogged grant on one context, and prepared again.

## Rules

1. **A wait at a gate is reported at once, and is no queue.** The writer keeps its access and its staged plan. It gives up a part only when something awaits it, then without a grace, and asks again at once.
   Withdrawn stages fell from 4,894 to 989 under `scatter`; 278 writers yielded. The flow control no longer takes waits at gates for thrashing.
2. **A drain includes the writers that are queued in the table,** and a holder that starts to write waits at a drained gate. Both used to void the cut.
3. **A read takes access only after four void gates at which at most 16 writers waited.** A lost snapshot does not count, because an overloaded shard causes those.
4. **A gate's timeout is eight mean round trips,** from 100 to 400 ms.
5. **Among more than 16 writers, the next round waits for the square of the pause,** in units of 16 ms. A fixed quarter of the time is too much once a pause leaves a backlog.

| `scatter` in the simulator, iterations of 6 ms, 25 µs a message, 40,000 students | p50 / p99 in ms | deferred prepares | audits' p99 |
| --- | --- | --- | --- |
| without audits | 34 / 90 | 80 | |
| rules 1 to 4 | 51 / 249 | 20,182 | 2.5 s |
| with rule 5 | 37 / 164; 38 / 216 on a later commit | 4,017; 7,038 | 3.1 s; 3.3 s |
| with rule 5, and a fixed timeout of 100 ms | 39 / 171 | 8,282 | 3.3 s |

## Real processes

`administration` under `scatter`, 40 nodes on 32 cores, loopback, 20,000/s for 4+8 s, single runs:

| code | steal, sync | p50 / p99 in ms | refused | gates timed out |
| --- | --- | --- | --- | --- |
| before | under 0.5, 1 ms | 21 / 97 | 8,046 | 7,594 of 58,000 |
| an early form of rules 1 to 4 | 6 cores, 3.9 ms | 466 / refusals | 30,423 | 23,000 of 33,000 |
| rules 1 to 4 | none, 0.8 ms | 18 / 99; the last four seconds had 52 to 62 | none | 912 of 50,000 |

The second row is why rule 5 exists. Three nodes at 5,000/s on a machine with more busy threads than cores refused nothing under rules 1 to 4, with a p99 of 200 ms and a checked history.
**The target of 50 ms under `scatter` is missed.** A cut pauses its writers until the slowest of about 70 shards has drained, and a tenth of all writers meet one.

## Options that were not built

| option | why not |
| --- | --- |
| Never take access | A grant of a dead coordinator on another unit of a context would fail every large read of it. Access is per unit, and gates are per context |
| Log a gated writer's grant during the pause, and withhold only the answer | Saves one sync of a pause that is several times as long (argued) |
| Ask the holders' coordinators whether they have decided, instead of draining | One that answers no can decide, and a later one that answers yes can depend on it. It takes rounds until nothing changes, which is a drain again |
| Make a writer that leaves one gate wait at a later, drained one | It would prevent a few void cuts (7 writers in 182 cuts), and let overlapping reads starve a writer |
| Epoch cuts | They hold replies for one round trip and drain nothing, so they are the way to 50 ms under `scatter`. They add a stamp to every grant, staged plan and decision |

**Cost.** On a slow cluster audits wait for seconds, and are refused first. The rules added 253 lines and removed 99. Removing the queued writers, the drained gate, the timeout, the backoff or the report of awaited own units each fails a scripted test.
