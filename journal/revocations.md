# Revocations only accumulate

## Problem
Each shard stored the list of valid tokens, and shard 0's was the original. A recovery or a restore could take it back in time, and an outage of any shard prevented a revocation.

## Options
None was timed; the choice is by what each leaves open.

| option | against it |
| --- | --- |
| Keep the tokens in the cluster map | The metadata group can be recovered too, and a node with an older map admits the token |
| A token is valid only if every shard lists it | A shard that is empty, because it was lost or is being added, would erase all tokens |
| A new leader asks its peers before it serves | Every election would depend on other shards |
| **Record each revocation, and merge by union** | Chosen. Format 8 has no such records, so a recovery also counts absence on a shard that lost nothing |

- **A restore admits no token of the backup.** The new cluster cannot know what was revoked after the backup, and a warning would leave the token valid.
- **`client.token` can be reinstated,** so its record is removed by an event on all shards. A pending follow-up reads the current list, and so does not undo that.
- **The revocation of `client.token` is independent of the credentials.** A hash of them beside it was tried, to spare a new cluster's token, and [revived the token](bugs/restore-revives-client-token.md) after a change of credentials.
