# An event's cost, against the budget

## Problem
An event cost 240 µs of user CPU and a node used one core, so the cluster sustained about 30,000 requests/s. The goal was 65 µs, 4 KB and 150,000/s.
**It was not reached.** Allocation fell by 60%, and the rate rose by two thirds on 40 nodes, and to 90,000/s on 3.

## The steps
Each entry has its steps' gains by themselves. Most are from unchecked profiles on a busy machine.

| step | gain |
| --- | --- |
| [Several loops](loops.md) | 3 nodes use their cores. At 4,000/s they take 1.8 to 2.7 times the CPU of the release |
| [A flat footprint](flat-footprint.md) | A warm run: 16.2 to 10.6 µs, and 16.2 to 6.3 KB |
| [The plan as bytes](plan-as-bytes.md) | A prepare and commit: 5.9 to 2.0 KB, and a fifth to a quarter less CPU |
| [Apply in place](apply-and-cache.md) | A follower: 12.8 to 7.1 µs. Store and cache: 10.5 to 1.2 KB |
| [Transport and Raft](transport-cost.md) | Raft: 2.2 to 1.1 KB. 1 to 2.5 cores at 75,000/s |
| [Library calls](library-calls.md) | 80 to 89% of the rate without them, from a quarter |
| [The client](client-cost.md) | 300,000/s from one client, against a stub |

## Results
One machine with 32 virtual cores, with e98376e and a7293f0 alternating. Every history passed the checker. The cores waited for the host for 840, 226 and 68 s in the
three rounds of e98376e, and for 1,255, 790 and 382 s in those of a7293f0, which include the peers. Steal is in cores, and CPU in user + kernel µs for each answered event.

| run | offered | sustained | p99, ms | nodes' CPU | busiest loop | steal |
| --- | --- | --- | --- | --- | --- | --- |
| e98376e, 40 nodes | 35,000 | no | 103 | 349 + 120 | 16.4 + 3.6 | 8.3 |
| | 30,000, twice | yes | 29, 25 | 457 + 154, 479 + 205 | 17.5 + 5.3, 16.0 + 6.0 | 4.2, 0.5 |
| a7293f0, 40 nodes | 60,000 | no | 63 | 212 + 64 | 9.9 + 1.8 | 5.2 |
| | 50,000, twice | yes | 29, 17 | 269 + 84, 310 + 127 | 10.9 + 3.0, 10.5 + 3.7 | 2.6, 0 |
| | 20,000 | yes | 8.1 | 587 + 367 | 17.4 + 12.9 | 0 |
| a7293f0, 3 nodes | 80,000; 90,000 | yes | 28; 27 | 150 + 45 | 9.2 + 1.7; 9.1 + 1.4 | 2.4; 1.9 |
| | 115,000 | no, 3% refused | | 139 + 25 | 8.5 + 0.3 | 2.8 |
| 20ab609, 40 nodes | 20,000 | no, 12,639/s answered | | 1,704 + 322 | 27.3 + 1.9 | 3.0 |
| Tarantool | 80,000; 100,000 | yes; no | 26; 72 | 54; 48 in all | | 0 |

The busiest loop's figure is divided by all events. It takes part in a third of them, so it spends about 28 to 33 µs on each of its own, against a budget of 8.
The rates on 40 nodes are lower bounds: both misses were on a starved host, and no higher rate was tried once it was quiet.

## The profile against the budget
The main job at 76781531, with `--attribute`. At 500 requests/s a node little batches, so its CPU is about twice that at the sustained rate. The budget is for 180,000/s.

| stage | CPU with the kernel's, µs | budget | allocation, KB |
| --- | --- | --- | --- |
| transport and Raft | 334 + 50 | 15 | 0.3 + 1.9 |
| the log's I/O | 88 | | 0.9 |
| store, on three replicas | 104 | 6 for followers | 1.3 |
| commit and access | 43 + 34 | 12 | 2.2 + 1.7 |
| footprint, values and execution | 26 + 21, and under 21 | 10 | 1.3 + 1.8 + 1.5 |
| all, with the smaller stages | 847 | 50 | 15.9, from 42; the target is 4 |

## Wrong guesses
- **That objects were the CPU cost.** Removing three quarters of a participant's allocation saved a tenth to a fifth of its time, and pools of lock records made it slower. The time is cache misses and repeated searches.
- **That 16 cores could use the `compact` profile.** 40 such nodes answered 12,385 of 20,000 requests/s. With `latency` they answer all, with a worst second of 39 ms, so it now applies up to 2.5 nodes a core. No higher density was tried.

## What remains
- The hot loop: fewer claims in a plan, or spreading its department. It still coordinates its share of events, which is 3.5 of its 37 µs, and keeps its follower replicas.
- JIT speculation would save 7% of the loops' CPU, and the default inlining 4 to 7% on small nodes. Their cost in the first second is not measured.
- A shared log for a node's loops, and a default loop count that survives a machine whose cores are taken: 24 loops on 8 busy cores served a fifth of the release's rate.

## The module split
Packages moved whole, by their dependencies. `tenure-wire` holds values and schemas as well as messages, because a client encodes arguments; with them in `tenure-runtime`, a client would need storage and Raft.
The cluster map got its own package for the same reason. Java package names were kept.
