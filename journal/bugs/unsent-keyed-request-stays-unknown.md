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

**If the leader changes after the call,** the next one reads those starts from the epoch's unit, to which format 4 appends the last 128. That costs up to 1 KB of log per shard and minute, and covers two hours without contact.
An epoch counts from its proposal, so no further log entry is needed. Tests: `UnsentKeyedCallTest.anotherClientResolvesTheCallAfterAChangeOfLeader`, and
`IdempotencyKeyTest.storedEpochHistoryNeverRefusesAnUnsentRepetition` for the bound.

**Still open** if the leader changes between the client's last contact and the call. Test: `UnsentKeyedCallTest.anotherClientResolvesACallMadeMinutesAfterAChangeOfLeader`.
After a restart of all replicas, monotonic clocks cannot fix that. Take a call 10 minutes after the last contact, which is looked up 10 epochs after that contact:

| the replicas were down for | the key | the look-up comes | true answer |
| --- | --- | --- | --- |
| a second | was never used | at once | `refused` |
| 9 minutes | committed 30 s before the call, and its outcome has been deleted | 9 minutes later | `expired` |

The id and the shard's state are the same in both. A wall clock could tell them apart, and a wrong one would call a committed key refused.
So could a record of every deleted key, which is unbounded; a filter of them would saturate on a busy shard.
If a replica survives, a protocol could bound the time between two leaders. That was not attempted.
