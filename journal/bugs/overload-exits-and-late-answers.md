# A node's exit and a late answer under overload were not reproduced

**Found by** earlier benchmark runs. In two, a node had exited at 70,000 requests/s for an unrecorded reason. In another, with unlimited retries and the client's default heap, a refusal took 10.08 s.

**Attempts.** An independent tester ran `scripts/benchmark overload` once for each rate at commit 6d05a1a, on 40 nodes, with three retries and the default heap.

| surge, requests/s | refused, all as `overloaded` | slowest answer, s |
| --- | --- | --- |
| 70,000 | 0 | 0.08 |
| 135,000 | 0 | 0.24 |
| 300,000 | 605,295 | 5.97 |

**Result.** No node exited, nothing was `unknown`, and each history passed the checker. Unlimited retries were not tried at this size, so that case stays in the known issues. Nothing was changed, and there is no new test.
