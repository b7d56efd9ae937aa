# A keyed request runs twice after a long pause

**Found by** an independent tester. Keyed deposits went to a paused node, timed out, and committed through another node. The first resumed
9 minutes later, when the keys had expired, and 6 of 6 took effect again.

**Cause.** A request could wait in three locations, and none of them counted its age against the key's retention.

| where it waits | fix | test |
| --- | --- | --- |
| In the kernel of a paused HTTP node, which dates it when it is read | The endpoint notices that its thread did not run for 30 s. It answers 502 on every connection that may have existed meanwhile, its backlog included | `HttpConnectionTest` |
| In a paused client, which gave it a fresh epoch and 1 ms to commit | A request past its 8 s is never sent | `ClientProtocolTest.requestThatOutlastedAPauseOfItsProcessIsNotSent` |
| On the way to the shard, as a repetition whose epoch is younger than the outcome's | The shard calls it expired if the key's outcome may be gone, as it did only for look-ups | `IdempotencyKeyTest.repeatedCallThatArrivesAfterItsKeyHasExpiredDoesNotRun` |

The last two were found by reading, and each test failed before its fix. The tester's script now gives 0 of 6.

**Cost.** For about 0.4 s after such a pause, new connections get 502 too. The endpoint's thread wakes once a second.

**Rejected:** dropping a request whose connection the client has closed. A half-closed client still expects its answer, and a proxy may keep the connection.
