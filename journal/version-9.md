# Version 9

## Problem
The bug fixes after 3c12e536 need a few new formats, and a cluster of version 8 must upgrade without a stop. No code of a shard or a run could see the active version.

## Decisions
- `EventInput` carries the active version of the coordinator's map. A plan is replicated and its run is not, so one node's view suffices.
- **Version 7 stays supported.** The manual had announced its end with version 9. But raising the oldest version would only have added a refusal: every gate of version 8 is still needed for the maps that are not finalized. CI upgrades from the real 3c12e536 only.
- Most fixes need no gate, because the decoders of version 8 ignore trailing bytes. That was checked for each by reading, and only some ran against the old build.

| gated on version 9 | appended, and ignored by version 8 |
| --- | --- |
| The states of indexes, their repair steps, and format 5 of the version history | The descriptor's section on queued values |
| The units of revoked tokens, system events 40 and 41, and `revoke-tokens` | An outcome's required roles and alias hashes; a handed run's roles |
| The mark of a call's named class | A request's class id; an inspection's tokens; a report's restore flag |
| The commands that repair subscriptions | A creation's complete subscription |
| The units `{0, 4, index, epoch}` of the filter for keys that an overload has refused | |

One exception: below version 9, `recover` stores an index's state until its repair ends, if every answering node is new. Version 8 ignores that unit, by its code; no rollback was run in that interval.

The fixture `format-9` holds what had landed by 2062d5e3. A later addition to this version needs a further fixture beside it.
`partial-fixtures/format-9/refusals`, written by f7c539ee, has a data directory and a backup with 50 keys that only the filter has refused. `StoredRefusalsTest` requires that their delayed copies do not run, and fails if the filter's prefix or its number of units changes. Later complete fixtures include that part.

## Cost
Until finalization, the fixes in the left column do not apply. [Upgrading](../docs/upgrading.md) lists them.
