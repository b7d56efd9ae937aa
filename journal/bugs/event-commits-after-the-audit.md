# An event commits in part after `recover` has listed the partial ones

**Found by** reading the code, and reproduced in the simulator with parallel commit off. One participant granted an event and was then recovered without that grant, while the coordinator
waited for another. The event committed after the reconciliation, on two of its three shards, and nothing listed it. This needs a recovery within the event's 9 s.

**Cause.** The reconciliation waited only for attempts that some shard had logged. An attempt without a staged plan, whose only grant was lost, is in no log.

**Fix.** It also waits for the attempts that each leader has in memory.

**Failed attempt.** Sleeping for the longest deadline delayed every recovery by 10 s, and failed two cases of `LostMembersTest`.

**Cost.** One more command to each shard for each poll. A recovery waits for events that are running anywhere, for at most their deadline.

**Test.** `PartialEventTest.eventThatIsUndecidedDuringARecoverySurvivesWholeOrIsReported`.
