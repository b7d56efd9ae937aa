# A read of one shard has no plan

It supersedes "a separate path for local reads" in [validation by sequence](validation-by-sequence.md).

## The problem
Real openings are mostly reads. With 80% of them, 3 nodes saturated at 179,000 to 189,000 requests/s, and some runs refused 2% with only 3,000 in flight.
A read of one shard already had no lock record, outcome record or message of its own. But it encoded its guards, digested its ranges, built a plan and an attempt,
and kept one of the 128 slots of its shard's window until the term was confirmed. At 20 ms for a confirmation, that window is 6,400 reads/s.

## The rule
A client's first run on the event loop omits its guards if it writes nothing, has not read the time, and has opened only contexts that it read in place on its own shard.
No holder of any of them may have an update, and none may have one on the application's version. The run is then serialized where it ran.

| trap | what prevents it |
| --- | --- |
| A write is acknowledged, and not yet applied here | Its grant is in the access table, whether it is escrow, staged or recovered |
| A deposed leader answers, or the state is not committed | The answer follows `runAfterConfirmation` |
| A deployment is acknowledged, and old code answers | The version counts as a context of every run |
| The outbox, a standing copy or the time needs validation | A system context has no page, a remote one is not in place, and the time is checked |
| No attempt enforces the deadline, or ends with the term | `LocalReads` does both |

The check is by context, not by unit. A read that fails it builds its guards from the same run, and takes the ordinary path, so nothing runs twice.
For that, a short run keeps the units of a range and encodes its guard only with the footprint. The attempt starts after the first run.
A read that only awaits its confirmation leaves the window, up to 768 of them, and only with a result of at most 2 KiB.
While `tenure hot` observes claims, reads make them. A local read does not keep a moved context from returning to its origin.

## Options
| option | verdict |
| --- | --- |
| A path before `Event`, for methods that have lately been reads | It saves about 1 KB of objects, which [costs 0.15 µs](cost-of-a-run.md). It would run a method twice whenever that turns from reading to writing, and need its own diagnostics |
| Keep the attempt, and only omit the guards | The attempt and its plan were 10% of a read |
| Omit both, by the run's own result | Chosen |
| Ask only one follower to confirm the term | Not built. It halves the messages of a lone read, but a paused follower then delays reads for a tick. Under load the round travels with entries anyway |

## The gain
Leaders' CPU for a read, half `getSchedule` and half `getSeats`, [in one JVM](cost-of-a-run.md#how-it-was-measured), one comparison for each row:

| step | µs |
| --- | --- |
| [Plain scalars and empty containers](cost-of-a-run.md) | 9.24 to 8.68 |
| No guards, plan or attempt | 8.68 to 7.35, and 4.9 to 4.2 KB |
| The outcome is built with the run, and the outcome table is not searched again | 6.95 to 6.42 |

Real nodes, with the first two rows: 3 nodes of 10 loops on 32 virtual cores, loopback, sync 0.8 to 1.4 ms, steal at most 0.3 cores. It was a closed loop of 3,000,
**unchecked, and one run each**:

| 80% reads | requests/s | p50, p99 in ms | user + kernel µs | busiest loop |
| --- | --- | --- | --- | --- |
| before | 188,600 | 6.8, 84 | 66 + 33 | 94% |
| after | 252,200 | 9.9, 33 | 53 + 22 | 95% |

**The target of 400,000/s is missed.** 11 cores were idle, so the busiest loop or the single client is the limit. At 75 µs a request, 30 cores would give 400,000/s only if all were busy.
The 20% of writes are about half of that CPU.

## Reads of two shards: not built
A student's schedule is on one shard. A read of two takes four messages: prepare, grant, confirm and confirmed. It holds the remote units for one round trip.

The remote shard could validate without holding, if the coordinator's units are known to be unchanged at that instant. Equal values before and after do not show that,
so it has to hold them, or record the writes of each context. Its own term must also be confirmed *after* that instant. Otherwise a successor writes x, a later event writes the remote y,
and the read sees y without x. So either the two confirmations follow each other, with two messages and today's latency, or a third message saves one round trip.
That is a second commit protocol, for a part of the cost of requests that the workloads have few of.
