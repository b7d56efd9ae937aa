# Hostile traffic: collapses in the protocol

## Method
The benchmarks' applications were driven open loop on `SimulatedCluster` (0.2 to 0.4 ms one-way latency,
1.5 ms mean syncs), by a temporary driver that is not in the repository. Code takes no simulated time, so
whatever collapses is the protocol's fault, and a case that passes may still run out of CPU. **Every figure
here is simulated**, from single runs of 1 s of warm-up and 2 s measured.

## What collapsed, and why
1. **Audits drained their 600 contexts one after another.** An audit took 143 ms, and p99 was 94 ms, under
   `ownership`. Exclusive admission would fix that, but it goes to the head of every queue, so overlapping
   audits would starve writers. A large event now takes only its other half: it queues for everything at
   once, and those that it blocks give up their access. On 10 nodes an audit then took 19 ms.
2. **An exact read starved until the load ended** (1.5 s, under `scatter`). The wrong guess was a deadlock
   through the new ranks. A dump of the queue showed swaps holding the audit's ticket. A swap within a
   department adds 0 to the quota, so it counted as a reader and joined the audit, although its escrow claim
   excludes exact reads. Only requests for shared access alone now join.
3. **Readers alternated with the writers of an assigned field** (`dependent-footprint`: 5,700 reads and 300
   writes a second; latency passed 1.2 s). Only writers behind a *holding* writer counted as contention. Now
   two queued writers do, and the readers are handed down with them. Marking a unit at any reader-writer
   conflict was rejected: one write to a root would send the whole cluster's events to one shard.
   Readers now also hold their own units after one loss, and own units overtake waiters.
4. **That case still had p99 79 to 193 ms on 40 nodes**, although 25 ms on 10. Two guesses were wrong:
   telling readers of the contention sooner (265 ms; removed), and a larger window (317 ms). The cause
   appears to be a convoy: the queue outlasted the 8 ms grace, so writers lost six times and then held the unit
   for a round trip. A 64 ms grace after the first loss gave 30 ms, but doubled the time to drain a burst of
   events with several hot units (2.1 to 4.5 s). Granting it only if no other unit was contended kept both.
5. **Goodput fell to zero on two hot units that cannot be colocated.** Offered 2,000/s, commits per second
   were 416, 2, 96, 0, 0, 0. Each event won one queue, waited in the other, and gave up the first. An event
   that has met both queues now takes its units in order, with a longer stuck timeout.
6. **Handed-down requests ran twice** after 2 s, just when their shard was overloaded. They are now resent,
   and the receiver recognizes the copy.
7. **A hand-down could bounce until its deadline** after a move, because only the sender refreshed its cache.
8. **Events that waited for a failed shard, or for one unit, counted against their shard's window** and its
   limit on running events, and could be refused at the deadline without naming the cause. Each contended
   context now has its own queue, and stalled events leave the window. `OverloadTest` covers these.

## Results
40 nodes at 20,000 requests/s, with nothing refused. Each cell is p99 / slowest request, in ms.

| case | ownership | scatter |
| --- | --- | --- |
| audits | 14 / 23 | 18 / 31 |
| quota-turnover | 12 / 32 | 17 / 36 |
| binding-limits | 16 / 37 | 19 / 64 |
| hot-section-reads | 16 / 40 | 17 / 29 |
| reads-and-ownership | 14 / 26 | 17 / 30 |
| bursts | 15 / 29 | 17 / 32 |
| cross-department | 13 / 29 | 16 / 31 |
| mostly-reads | 8 / 19 | 10 / 25 |
| moving-hot-spot | 13 / 26 | 18 / 31 |
| paused-coordinator, counting requests that need the paused node | 22 / 400 | 233 / 434 |
| tpcc, at scale 0.3 | 10 / 27 | 21 / 56 |
| assigned-field | | 27 / 65 |
| convoy | | 18 / 40 |
| two-hot-units | | 28 / 46 |
| dependent-footprint | | 30 / 62 |
| bank | | 14 / 27 |

The last five ran at scale 0.25 and passed their checkers. Their contexts are placed by hash under either
policy. The other histories were not checked. Only assigned-field, two-hot-units and dependent-footprint were
run again after fix 4.

## What remains
- `two-hot-units` takes up to 840 ms in its first second, while 60 pairs are being colocated.
- Overloaded units that cannot be colocated commit 90 to 200 events a second, of a possible 416, because
  both shards coordinate some of their events.
- Colocation always moves to the lower shard id, so a web of hot pairs could gather on one shard.
- A context's window grows to 512 only because 6,000 events/s need more than 128 once they take over 21 ms.
  No simulated case needed it.
- Unexplained, and seen on real processes on a busy machine before fix 4: at 500 events/s over several hot
  units, latency took 14 s to recover from an outage, and a deployment was refused four times in 67 s. A
  simulated burst of 2,500 similar events drains in 2.1 s.

That recovery is explained in [contention-backlogs.md](contention-backlogs.md).
