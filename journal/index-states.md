# An index records that it is complete, and is repaired in place

## Problem
[Indexes](indexes.md) had one remedy for every doubt: a new, empty epoch. It switched uniqueness off, and needed two deployments after a recovery. An index of the founding had no mark at all, so nothing could declare it wrong.
Versions 7 and 8 can have left stale or missing entries, and the stored data does not tell which clusters have them.

## Options
Only the chosen one was built, so there are no figures for the others.

| design | against it |
| --- | --- |
| Maintain the old and the new epoch until the new one is complete | Twice the entries and writes, and the old epoch is no better when it is the one in doubt |
| Treat every index of an earlier version as incomplete | The finalization would refuse the writes of a healthy cluster for the length of a build |
| Have `recover` store a version with new epochs | It would write the version of serving shards outside any event, and need room for a second copy of each index |
| **Keep the entries, check them in place, and record the result on each hash shard** | Chosen |

## Design
`IndexStates` is one unit on each hash shard. An index is *incomplete* (it refuses look-ups and unique checks), *complete* (it serves), or *verified* (it also has no stale entry or duplicate).
One procedure takes any index to verified: erase each entry that its context contradicts, add each context's entry, and record. Every step is an ordinary event, and other events maintain the index meanwhile.
`deploy`, `recover`, `restore` and `upgrade finalize` end with it, and `status` reports an index that is not verified.

A recovery, and a deployment that needs a new verification, change a generation in the unit, so a procedure that began earlier cannot record its result.

The unit and the new steps need version 9. Before the finalization the earlier marks decide, and the earlier steps build. The refusal reuses `ABORTED`, since a client of version 8 cannot decode a new cause.

## What failed on paper
Keeping an index incomplete until its duplicates are gone, as before, cannot be combined with refusing unique checks: the event that corrects a duplicate sets a unique value itself.
