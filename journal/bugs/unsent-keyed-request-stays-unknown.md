# The look-up of an unsent keyed request stays unknown

**Found by** the check of the promises. A client that had been idle for minutes submits a keyed call while the shard is unreachable. Its look-up is `expired`, however soon it follows.

**Cause.** The id has the last epoch that the client heard. The shard cannot tell whether the key's outcome has been deleted since then.

**Fix, in part.** The client remembers when it submitted its last 32,768 unsent keyed calls for each shard. An epoch lasts at least a minute, so the
call's age and the current epoch give a lower bound of the epoch at the call, and the look-up uses that.
`IdempotencyKeyTest.unsentCallOfAnIdleClientIsResolvedUntilItsKeyMayHaveExpired` fails without it.

**For other clients,** the id itself must be recent. Every replica now reports its epoch, and a client without fresh contact asks them every 30 s, or every 2 s while the leader is missing.
That costs an idle client a connection to every node. Tests: `anotherClientResolvesTheUnsentCallOfAnIdleClient` and `anotherClientResolvesTheUnsentCallOfAClientThatNeverReachedALeader`.

**If the client has reached no replica for minutes,** the id has its last epoch and term, and for how long it had known them. A leader remembers when the epochs of its term started, and so finds a lower bound
of the epoch at the call. Both measure with monotonic clocks; a wall clock that gains on the leader's only makes it forget. An idle client asks each shard for its term once.
Tests: `UnsentKeyedCallTest.anotherClientResolvesTheCall`, `anotherClientResolvesTheCallOfACutOffClientUntilItsKeyMayHaveExpired` and `timeWithoutALeaderDoesNotDateAnUnsentRepetition`.

**Still open** if the shard also changes its leader in those minutes. The new leader cannot know for how long there was none, so another client's look-up is `expired`. A wall clock could date the id, and a wrong one would
call a committed key refused. A filter of the deleted keys would saturate on a busy shard. Test: `UnsentKeyedCallTest.anotherClientResolvesTheCallAfterAChangeOfLeader`.
