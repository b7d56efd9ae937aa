# Carried grants

Since [reused runs](reused-runs.md), the anchor normally runs nothing, and an answer to a prepare also allows a grant to be carried.

Builds on [late effects](late-effects.md).

## Problem
In races for the last units of a limit, events are rightly handed to the owner's shard. That shard then ran each one, prepared the sender, found its own units changed, ran it again, and prepared or confirmed once more.
Its loop was 82 to 95% busy, and about a tenth of `last_seats` was refused.

## Options
The figures are p99 at 20,000 requests/s, from a throwaway prototype without failover, on 3 real nodes or in a simulator that charges measured CPU time.

| | real | simulated |
| --- | --- | --- |
| No hand-down | | 42% refused |
| Hand down, and prepare the sender | 7 to 12% refused, or 130 to 210 ms | 70 ms |
| The same, with yielding on demand and late effects | 483 ms | |
| **The sender logs its grant first, and sends it along.** Chosen | 43 ms | 18 to 23 ms |
| The same, but hand down only after a conflict, without marks | | 339 ms |

The recovery rules are [below](#the-recovery-rules). They come from an exhaustive model of two shards with duplicates and leader changes. These choices were made beyond the prototype:
- **The sender never waits for its grant.** If its part is not free, the request goes without one. Grants are then sent in the order of their numbers, so one watermark for each sender suffices, and a carry needs no rule for gates or ranks.
- **A declined grant does not decline the event,** which runs and prepares as before.
- **The sender learns the anchor's term from its prepares.** The first hand-down of a term has no grant.
- **A routing context that others need is carried by its claims.** Taking a shared one whole would serialize its users.
- **The attempt id has two more fields,** behind a marker that no earlier id contains. Packing the sender's term into the number would not fit the terms after a forced recovery.
- **The anchor is the earliest contended context in ownership order.** That deletes the counts of events in the marks. It changed 1 of 16 seeds of an overload test, and was not measured otherwise.

## What it costs
A rejection now logs a grant at its sender. And a request whose grant has been sent cannot be refused while the anchor's shard is away: it ends as unknown, and its routing context stays held. `handDownsToASilentShardDelayNoOtherEvent` showed that.
The first remedy, to carry only to a shard that was heard in the last 100 ms, failed under a one-way partition. A grant is now carried only to a shard that has *answered a hand-down* in that time.
That bounds the exposure to 100 ms of hand-downs, and leaves out the quiet anchors, which have CPU to spare.

## Result
In the scripted test the anchor runs the event once and sends one message, the commit. `last_seats` has not yet been measured with it on a quiet machine.

**The marketplace still collapses, and may have got worse.** `flash_sale` ran at 1,500 requests/s on 3 nodes, at a twentieth of its size, on a machine with a load average of 50 to 70 on 32 cores. Every check passed, and nothing was unknown.

| | refused, with the warm-up |
| --- | --- |
| before this change | 6,383 |
| after it | 15,623; 12,881; 12,036 |
| after it, with the anchor chosen by event counts | 11,666 |
| after it, without carried grants | 10,868 |

Neither part explains the difference alone. The baseline is a single run, so it may be noise. The one other change is that a queued first plan [keeps its turn](yield-on-demand.md), which was not ablated here.

| | before | after |
| --- | --- | --- |
| messages between the shards for a commit, without the batched acknowledgment | 4 or more | 2 |
| mechanisms that choose the anchor | 2: event counts, then the mark's lifetime | 1: ownership order |
| constants | 0 | 1, the 4 KiB of a whole context. The other bounds are shared |

Production code: about 680 lines added and 95 removed.

## Tests
12,200 fresh seeds passed with carried grants, under faults and moves: 7,700 of `orders`, 1,500 each of `lists` and `graph`, 1,000 of `registration` and 500 of `timers`. They carried 72,000 grants.
The last 1,200 ran after the last change to the rule on stale first plans. `ContendedBackupTest` restores backups that are taken under faults, with 20 seeds; 200 more passed once.

Each of ten mutations fails a scripted test. Without the fence of `recover`, `LostCarriedGrantTest` gets a sale without a receipt. Two mutations survived at first:
- Without the watermark of an inquiry, the event committed on the anchor alone, and a resent hand-down then ran it again. The sender's state looked right; only the anchor's counter showed it.
- A whole context with holder records is normally stopped by the recall of its header's copy. The test had to recall that copy first.

## The recovery rules

| rule | what it prevents |
| --- | --- |
| The sender names the attempt: the anchor's shard and term, its own shard and term, and a sequence number. Only the leader of that term adopts it | Two leaders deciding on one grant |
| That leader adopts only a higher number than it has received or been asked about | A commit on a grant that was released, after a duplicate or an inquiry |
| A declined grant is answered like an inquiry, and the event runs without it | A release that overtakes the commit |
| The attempt exists from receipt, also while its event is queued | An inquiry that aborts a queued event's grant |
| The sender never releases a grant that it has sent, even at the deadline | Half a commit |
| `recover` raises the numbers past the lost generation before it lists the attempts | An unreported commit on a grant that was lost |
