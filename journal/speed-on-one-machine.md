# What the work for separate machines cost on one

[Performance](../docs/performance.md) has the checked runs of 5931005c on a quiet machine of 32 cores. The changes were aimed at separate machines, and **several loads on one machine got worse.**

| load | 3c12e536 | 5931005c | target |
| --- | --- | --- | --- |
| Main job: worst second, in two quiet alternating pairs | 12.0, 12.4 ms | 14.3, 12.7, with 6 to 7% more CPU | no worse: **missed** |
| A step to 2.5 times the rate: worst second | not run | 36 ms | 250: met |
| A 5 s pause: slowest request | 643 ms, earlier | 474; the node may not have been the hot one | 1 s: met |
| `batch_jobs`: p99; worst second | 303, earlier | 130; 256 | 100; 250: **missed** |
| `cohort_bursts`: p99; refused | 650; 59, earlier | **1,676; 2,054** | 100: **missed, and worse** |
| 3 nodes at 120,000/s: refused in the first seconds | 0, 0 | **13,587, 4,303** | **worse** |
| 3 nodes at 150,000/s | not run | p99 70 ms, after 78,837 refusals in 4 s | sustained: **missed** |
| 200 nodes: refused | 17,920, earlier | 14,825 | none: **missed** |
| Marketplace at 10,000/s: refused | 7,233, earlier | **41,871** | **worse** |
| Four times the capacity, 1,000 clients with keys, simulated | no recovery | refusals only, no election, recovery within 2 s; goodput 73 to 76% | 80%: **missed** |

"Earlier" figures had other hosts and seeds. A real overload with 16 clients left nothing `unknown`, but its generator fell behind, so it did not show the recovery.

## Where the time goes
From the benchmark's own counters, in the second quiet pair. No profile was taken, so [the earlier shares by package](where-the-time-goes-on-one-machine.md) were not redone.

| | 40 nodes, 20,000/s: 3c12e536 | 5931005c | 3 nodes, 120,000/s: 3c12e536 | 5931005c |
| --- | --- | --- | --- | --- |
| p50; p99, against limits of 3.3 and 5.4 ms at 20,000/s | 5.7; 10.4 | 6.1; 11.3 | 10.4; 31 | 12.3; 50 |
| Cores: loops; idle; loops that wait for a core | 15.1; 10.9; 2.8 | 16.6; 9.4; 3.5 | 15.4; 10.6; 0.7 | 17.3; 8.5; 0.9 |
| The busiest loop | 56% | 45% | 85% | 83% |
| CPU for a request, µs | 974 | 1,042 | 167 | 186 |

## What stands in the way
1. **Spreading costs CPU, and its moves stop events.** A spread event needs more shards. The refusals on 200 nodes begin in the third second, when the department spreads, and `batch_jobs` had a p99 of 79 ms without spreading and shares, against 233 with them, on a busy machine.
   The trigger no longer asks whether the cluster has CPU to spare, which one machine in a burst has not. That is the suspected cause of the worse rows; for the marketplace it is only a guess, beside the deletion of affinity and the changed gathering.
2. **The busiest of 30 loops still runs for 83 to 89%** at 120,000 to 150,000/s, after the spreading, while 6 to 8 cores idle. Departments hash unevenly, and a skew under three does not spread.

**A test that did not confirm the first point:** on another idle machine with faster cores and syncs of 0.5 ms, 4062d181 ran the same `cohort_bursts` with a p99 of 189 ms and no refusal, and with 173 ms without spreading and shares. That was one checked run each, and the burst did not saturate that machine.
