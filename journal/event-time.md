# The time of an event

The recent units have since moved to [two flat generations](commit-path-ceilings.md).

## Problem
`Tenure.getTime()` was the coordinator's wall clock in milliseconds, read when the event started. With 8 client threads and a
context argument it went back by up to 7 ms in the serial order, and a map keyed by it kept 301 of 1,000 orders. No skew is needed for that: an
event that starts first can commit second. And one clock that was an hour ahead for 15 s fired a 30-minute timer and stopped a periodic one.

## Order
These options were argued, not measured.

| option | verdict |
| --- | --- |
| A stored "last time" unit in each context | All timed writers of a context conflict, even on different keys of a map |
| One bound for each shard | A coordinator whose clock is behind never catches a busy shard's bound |
| A fixed hashed table | An event that writes 100,000 units touches every slot, so any timed commit during its run invalidates it, for ever |
| **Recent units by 64-bit hash, and a floor** | A unit's bound changes only when that unit is written, and the event keeps its access. It starves only if the shard records 32,768 entries during one run |

Only a run that read the time pays: 8 bytes a prepare, and one logged unit when the shard's maximum rises.

- The time is not read again for each run. A map key derived from it would miss the cache in every run.
- Reads are checked too, although only writes are promised. Otherwise `if (now.isBefore(last)) throw` rejects: a rejection writes nothing.
- `return ++count` is an addition whose interval is one point. It is escrow by mode but exclusive in effect, so it counts.
- A node never hands out one microsecond twice in a row. Two `put(now, sameValue)` would otherwise be one write and one read.
- A move reads the time, and a header's time bounds every unit of its context. That also covers entries that were deleted before the move.

## Clocks
Heartbeats carry the wall clock, and a node uses the median when its own is over 1 s away. Handing over leadership was the other option; it leaves
a window, and the balancer hands it back.

- A plain reading is wrong after a pause: the queued heartbeats make every peer look 5 s behind. Each heartbeat therefore echoes the receiver's monotonic clock, and slow round trips are ignored.
- With one of three nodes down there are two medians. Always taking the earlier would let a clock that jumps back win, so the one that has not jumped wins.
- Heartbeats go every 500 ms, and a first election is faster. So a node sends one as soon as it has a peer, and answers a first one at once.

On three real nodes, with one clock an hour ahead for 15 s: the 30-minute timer did not fire, the 200 ms timer fired 99 times in the next 20 s, and `status --check` failed.

A wrong majority still wins. If it was ahead, the logged maximum holds `getTime()` until true time arrives. That is the price of never going back.
