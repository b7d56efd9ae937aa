# Late effects

## Problem
The coordinator takes its own units last. If they are contended they have usually changed by then, and the event runs again. Whenever that changed a value on another shard, such as an invoice number on the buyer,
that shard was prepared again, although its logged grant already held the unit exclusively. During that round the own units changed once more. A rejection also asked each shard for a confirmation that a logged grant does not need.

## Options
1. **Hold own units across the round trip.** That limits a hot unit to one event a round.
2. **Send the effects with the decision.** Chosen. The grant proves the guards, and exclusive access makes the written value nobody else's concern.
3. **As 2, and let the participant validate them on arrival.** It cannot refuse a decision. So it says in its grant whether it accepts late effects, and the coordinator prepares again in every case that needs a check.

| prepared again if | otherwise |
| --- | --- |
| a written context has holder records | The later plan could lack the recall, and a standing copy would keep the old value |
| an escrow delta differs | Other holders were admitted for the granted delta |
| an existing header changes | Its recalls and its bound on the time are unchecked |
| the plan reads the time, and the grant has none or a later one | The time might precede that of the last writer |
| the shard is full, or the effects exceed 8 KiB | They would bypass the limits on storage and on prepared bytes |

**Staging.** A staged plan names prepares, so a later leader would commit the grant's effects after the client was told of others. The prototype had that bug. Never staging such a plan would cost an uncontended event with a stale cache a second round.
So if some shard must be prepared again anyway and the plan can be staged, all changed shards are prepared again. `Stage` asserts that it never sees late effects.

**Stored format.** A decision with late effects has the new kind byte 2, so every other record is unchanged. The prototype's restore dropped late effects, and so restored half an event. Restores and exports now apply them.

## Result
The prototype measured no gain from late effects alone in races for a limit (p99 483 ms, with the owner's loop at 97%), and a collapse without them for events with several exact counters.
They are the base of [carried grants](carried-grants.md), and that entry has the measurements.

The seeded workloads had few writes whose value depends on another shard, so `orders` was added. Its first version exceeded the checker's 2,000,000 search states in 2 of 600 seeds; both passed with 40,000,000.
Its results now include the values that an order replaces, which fixes the serial order.

| | before | after |
| --- | --- | --- |
| ways for a grant to serve a later plan | 2: equal, or a read with implied guards | 2: equal, or covered |
| constants | 0 | 1 |

Production code of `tenure-shard`: 400 lines added, 63 removed. Each of seven mutations fails a test of `LateEffectsTest`: ignoring holder records, a full shard, the delta, the header or the time, staging late effects, and dropping them in a restore.
