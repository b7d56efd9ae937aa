# Long follow-ups that wait for a silent shard block the others

**Found by** an independent tester, from the source, and reproduced in the simulator. Behind 60 long follow-ups that needed a silent shard, one that needed only its own shard had not run 9 s after its due time.

**Cause.** A long try kept one of its node's two slots while it waited, for up to 4 s. Each retry then joined the one queue for the slots, so the wait grew with the number of stalled follow-ups.

**Fix.** A long try that waits for a silent shard is refused after 50 to 100 ms if a follow-up that has not stalled awaits a slot. Its retries use a second queue, and the two queues alternate.

**Cost.** While long follow-ups queue, a brief silence of a shard can discard a finished run, which is repeated a second or more later.

**Limits.** Each follow-up still runs once in the first queue, since only its run shows which shards it needs. A long try that was handed down keeps its slot until it is refused, because its sender cannot tell a long run from a brief silence.
That is the ordinary time to detect a failure (`ShardLinks.isUnreachable`), and no bug: 4 s from the start of the silence, and 0.4 s for a hand-down that is sent later.

**Rejected.** Releasing the slot without refusing the try: when the shard returns, all would run at once, and could exceed their time limit.

**Test.** `LongFollowUpTest`: `waitsForASilentShardDoNotBlockOtherLongFollowUps` and `retriesForASilentShardDoNotBlockOtherLongFollowUps`.
