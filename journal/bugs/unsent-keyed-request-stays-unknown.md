# The look-up of an unsent keyed request stays unknown

**Found by** the check of the promises. A client that had been idle for minutes submits a keyed call while the shard is unreachable. Its look-up is `expired`, however soon it follows.

**Cause.** The id has the last epoch that the client heard. The shard cannot tell whether the key's outcome has been deleted since then.

**Fix, in part.** The client remembers when it submitted its last 32,768 unsent keyed calls for each shard. An epoch lasts at least a minute, so the
call's age and the current epoch give a lower bound of the epoch at the call, and the look-up uses that.
`IdempotencyKeyTest.unsentCallOfAnIdleClientIsResolvedUntilItsKeyMayHaveExpired` fails without it.

**For other clients,** the id itself must be recent. Every replica now reports its epoch, and a client without fresh contact asks them every 30 s, or every 2 s while the leader is missing.
That costs an idle client a connection to every node. Tests: `anotherClientResolvesTheUnsentCallOfAnIdleClient` and `anotherClientResolvesTheUnsentCallOfAClientThatNeverReachedALeader`.

**Still open** if the client has reached no replica for minutes. Another client's look-up is then truthfully `expired`. Only a wall clock could date the id for it, and a wrong clock would
call a committed key refused. Repeating the call with its key resolves it. Test: `UnsentKeyedCallTest`.
