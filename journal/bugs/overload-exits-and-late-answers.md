# A node's exit and a late answer under overload were not reproduced

**Found by** earlier benchmark runs. In two, a node had exited at 70,000 requests/s for an unrecorded reason. In another, with unlimited retries and the client's default heap, a refusal took 10.08 s.

**Attempts.** An independent tester ran `scripts/benchmark overload` once for each rate at commit 6d05a1a, on 40 nodes, with three retries and the default heap.

| surge, requests/s | refused, all as `overloaded` | slowest answer, s |
| --- | --- | --- |
| 70,000 | 0 | 0.08 |
| 135,000 | 0 | 0.24 |
| 300,000 | 605,295 | 5.97 |

**Result.** No node exited, nothing was `unknown`, and each history passed the checker. Nothing was changed, and there is no new test.

**Unlimited retries** were tried later with the `overload` fault for 20 s and the default heap, with five nodes and all clients on four cores.

| additional writes/s | sent with retries, per second | refusals, all as `overloaded` | slowest request of the workload, s |
| --- | --- | --- | --- |
| 30,000 | 592,750 | 11.8 million | 1.1 |
| 115,000 | 241,940 | 4.8 million | 3.1 |

Every request met its deadline, the workload had no `unknown`, and there was no election. With idempotency keys, such a load [did end `unknown`](keyed-overload-ends-unknown.md).
