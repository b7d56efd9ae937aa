# A resumed `migrate --again` called every context twice

**Found by** an independent tester. An exception stopped the last round. The same command made the pending call and then a whole new pass, which charged 60 accounts twice.

**Cause.** The step that added a shard's last calls also marked its pass as finished. The next command made those calls before it tested whether the pass had finished.
A command that was killed in its last round left the same state, even without a pending call.

**Fix.** A shard's last step stores the position `Progress.END`. A round of its own ends the pass, once the command has seen every call commit on all shards.
A node reopens a pass that format 8 ended with pending calls. No format changes.

**Cost.** One more round for each migration. A command that is killed between that round and its exit has finished, so a further `--again` is a new pass.

**Tests.** `ResumedMigrationTest`: the two `repetitionThat...` tests, and `passThatFormatEightEndedWithAPendingCallIsResumed`.
