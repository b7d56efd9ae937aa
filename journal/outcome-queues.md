# The outcomes of a busy session are a queue

## Problem
Each event looks up its outcome twice and its session's floor twice, stores the outcome, and later deletes it. In the B+ tree that was 2.7% of the loops' CPU on leaders, without the guard's look-up,
and 1.5% on followers ([how it was profiled](record-logs.md)). The tree is small, but all keys of a session share 17 bytes, a leaf is split and freed every 13 outcomes,
and each descent is cold. Outcomes cannot be dropped: without them, the check of a history failed.

## Options
| option | verdict |
| --- | --- |
| A log without an index, as for grants | A leader looks outcomes up, and keyed ones stay for minutes, so a compaction could pass over millions |
| That log on followers only, drained into the tree | Under 1% (estimate). Each removal must still search the tree |
| A removal of a range as one write | Under 1% (estimate), for a new entry format, with its undo |
| Remembering the tree's last leaf | 1.5% (estimate), and only with one client |
| A separate context for unkeyed outcomes | A migration, and abandoned sessions still need the tree |
| A busy session moves to sorted arrays | Chosen |

The others were argued, not built.

## Rule
A session is wholly in the tree or wholly *resident*, so no look-up or write searches both. It becomes resident when its own unit is written, which happens only once its client has acknowledged
an outcome, or repeats a keyed call. So single requests never move. Each replica decides by itself: units, entries and undos are unchanged.

It returns to the tree if a value exceeds 1 KiB, if the replica's resident sessions exceed 128 KiB, if it is idle and another needs its slot, and before a snapshot or a scan that spans sessions.
After one has not fitted, 32 admissions are skipped. The arrays count as outcomes against the storage limit.

## Gain
By itself, in % of the loops, from one profile each:

| | before | after |
| --- | --- | --- |
| storing | 1.3 | 0.5 |
| looking up the outcome and the floor at admission and validation | 0.8 | 0.2 |
| scanning and deleting | 0.5 | 0.2 |
| followers | 1.5 | 0.4 |

About 0.4 of the 2.8 would also have come from the [cache of freed blocks](row-misses.md), which the second profile has too. No quiet machine has timed this step alone.
The load has one client. A replica has 256 slots, and sessions beyond them, or beyond the 128 KiB, cost what they did.

## Cost
595 lines were added to the product, and 32 removed. A scan of outcomes now writes to the store, so only the event loop may read them.

## What failed
- The first version listed the resident units to count their bytes, which the balancer's periodic report made 0.1% of the loops.
- A mutant without the eviction before a snapshot's one-step copy of a row passed the randomized test, whose outcomes always had a tree. It has a test of its own now.
