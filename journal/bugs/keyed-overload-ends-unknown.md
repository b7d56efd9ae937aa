# An overload of keyed calls ends unknown

**Found by** a developer who added idempotency keys to the [overload with unlimited retries](overload-exits-and-late-answers.md).

**Cause.** Only a shard can refuse a keyed call, and each refusal is a log entry. A client passed on whatever was submitted, faster than its shards could refuse it.

**Fix.** From 16,384 pending keyed calls, each further one pauses its submitter for 0.5 ms. Requests that wait for a missing leader do not count.

Three real nodes and one client with its default heap shared four cores with other work, for 20 s. Each cell is one run.

| load | before | a limit of 65,536 | after |
| --- | --- | --- | --- |
| 60,000 calls/s | 230,021 `unknown`, 19,770 commits, a leader timeout | no `unknown` | no `unknown` or timeout, 85,645 commits |
| 150,000 calls/s, and each refusal retried with a new key | 725,810 `unknown`, 7,574 commits | 5 `unknown` | no `unknown` or timeout, 67,575 commits |

**Cost.** An open-loop caller falls behind its schedule instead.

**Still open.** Each client and each submitting thread has its own allowance, so many of them, or far slower nodes, can still cause this.

**Test.** `KeyedBackpressureTest`.

**Without the fix.** `KeyedBackpressureTest` fails without the pause. It passed when the connection bypassed `KeyedBackpressure`, so `KeyedBackpressureIT` was added, which then fails.

**Later.** Keyed calls pass [the client's limiter](../client-window-and-suspicion.md), and `ManyClientsTest` covers many clients.
