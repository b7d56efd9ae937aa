# The watches of a failed shard delayed all others

**Found by** independent testers. A change on a healthy shard was 9 to 36 s late, and the last of 1,000 watches reported an outage after 56 s.

**Cause.** All watches of a client shared 128 running reads, each of which waited 6 s for its refusal.

**Fix.** Each shard has a queue, and a second one for the reads that have failed or whose session on it has ended. A read that has waited for 5 s behind a failing one reports that failure.
The same cases then gave 0.1 s and 13.8 s.

**Cost.** After a deployment a client runs up to 128 reads for each shard, and not in all.

**Tests.** `WatchOutageTest.everyWatchReportsAnOutage` and `silentShardDoesNotDelayTheWatchOfAnother`.
