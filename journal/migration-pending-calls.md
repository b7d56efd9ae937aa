# A migration stores its pending calls

## Problem

To change a field's type, the manual said to call a converter "on every instance". That could not be done in general, and an interrupted loop cannot know which calls have committed.

## Options

| option | verdict |
| --- | --- |
| A progress file beside the command | At least once, so `credits *= 2` is wrong after an interruption. It also resumes only on that machine |
| Idempotency keys | Exactly once for five minutes, and a client cannot call an `@Internal` method |
| One event for a batch of contexts and the cursor | Exactly once, but it holds many contexts at a time, and the calls see each other's contexts as owned |
| Follow-ups, sent with the cursor | The first plan. A failure becomes a dead letter on any shard, which the command must search for, and "finished" would not mean that every call has committed |
| **A cursor and pending calls on each hash shard** | Chosen |

One event advances a shard's cursor and stores a pending call for each context that it passes. Each call is its own event, and deletes its pending unit under a guard. A rejected call stays pending, so the command stops with the stack trace and skips nothing.
A step compares the stored progress with the expected one, so two commands may run at once. A finished pass stays recorded, because deleting the records of several shards could itself be interrupted. 200 seeds with faults and interruptions call each context exactly once.

The cursor depends on the store's row hash, which a test now pins.

## Cost

About 650 lines of main code, and a branch for each run. The calls are system events and bypass admission, so their number is the only limit. For 400,000 students and a method that only reads, on six shards of a shared machine (32 cores, load average 45 to 60, loopback), in single runs:

| calls for each shard | time | at 1,000 requests/s |
| --- | --- | --- |
| 16, the default | 83 s | none refused; p99 42 ms, against 38 ms |
| 64 | 37 s | none refused; p99 45 ms, against 29 ms |
| 160 | 20 s | measured without load |

The default is the lowest, since a migration runs on a cluster whose headroom is unknown.
