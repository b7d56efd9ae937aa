# A shared context follows the owner that uses it most

**Deleted since.** It never showed a gain in rate, and moved no context in real runs of `batch_jobs` and `cohort_bursts`, nor in a tester's runs under faults. It was one more controller beside gathering and spreading, and sampled every prepare and local read.
An owner's events on a shared context now always need that context's shard, at about 45 µs each; `move context` can still place it. Contexts that it has moved return as before.

## Problem
A shared context is placed by hash, so nearly every event of an owner that uses it needs two shards. With students beside one of their departments, a third of `opening` would need one shard.
A load whose student ids were chosen to hash there had raised 40 nodes from 62,000 to 92,000 requests/s.

## Options
The figures are from single runs in the simulator with CPU time charged, on 12 nodes at 20,000 requests/s.

**Place by ownership alone, without traffic.** I moved 32,000 students to their first department, and ran `opening` with a new client.

| | p99 in seconds 1, 2, 3 | runs per request | busiest loop |
| --- | --- | --- | --- |
| By hash | 6, 6, 6 ms | 1.0 | 27, 27, 26% |
| Beside a department | 12, 9, 8 ms | 2.2, 1.6, 1.3 | 46, 44, 42% |

A client sends a student's first request to the hash shard, which must fetch the student and adds a participant. The earlier gain came from the ids, which made the hash right.
In the full `opening` a student sends about two requests, so clients would never learn. It also adds the students' requests to the hottest shard. Not built: it needs a directory in the client.

**Follow any anchor.** A context apart from its owners moved to the shard whose handed-down events used it most. In `last_seats` under `scatter`, beside [gathering](gathering.md), p99 was 105 against 117 ms in one run and 187 against 128 in another,
with one second of 697 ms. Without gathering it was 281 against 225. No gain, and removed.

**Follow an owner, by traffic.** Chosen. The context's shard samples one event in seven, and takes a majority vote on their coordinators. Reads of the context at home vote too.
It moves once three quarters come from a shard that has one of its owners, which takes about 40 events within 2 s.

## Cost and gain
In `AffinityTest`, the busy owner's events then need one shard instead of two. `opening` is unaffected: its events run at the student, so no student moves. No gain in rate was measured.

A context that has moved stays until it is [cold](returning-moved-contexts.md), even if another owner becomes busier. That rules out oscillation.

## A directory in the client: not built
The ceiling was counted on 500,000 requests of `opening` at full size, for three random placements of its 60 departments. Each student lived beside its first department other than the hot one, and every client knew that for free.
An event on one shard was charged 121 µs, and another shard 45 more, which are the measured costs of such loads.

| 80 shards | events on one shard | CPU for an event | busiest shard but the hot one, in mean loops |
| --- | --- | --- | --- |
| By hash | 1% | 171 µs | 0.9 to 1.1 |
| Beside a department | 28% | 156 µs | 2.4 to 3.0 |

That saves 9%, and makes three departments' shards a new limit. The gain from 62,000 to 92,000/s had 240 equal departments. It would also need 400,000 moves between the import and the opening, since a student's two requests teach nothing.
