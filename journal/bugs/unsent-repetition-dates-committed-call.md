# A committed keyed call is looked up as refused after a long partition

**Found by** an independent tester, in the [fix for unsent calls](unsent-keyed-request-stays-unknown.md). A call committed, its client was cut off for eight minutes and repeated
the key near the end. The look-up of the first call then said `refused`. The tester also suspected that a key which is retried throughout such a partition runs twice, and it did.

**Causes.** The unsent repetition had the last known epoch, and so the same id as the first call, which was then dated by the repetition.
And a repetition that never arrives renews no outcome, while the one that does arrive has a fresh epoch.

**Fix.** The id of an unsent keyed call gets the time of its submission, so only that call is dated. The client also remembers the last 32,768 keys that it sent without learning their outcome,
for as long as they are repeated within five minutes. Once such a key's outcome may have expired, its repetitions have the first call's epoch, and the shard calls them expired.

**Cost.** Such retries are expired even if the first copy was lost. Retries through another client or HTTP node are not covered: nothing there knows of the first call.

**Tests.** `IdempotencyKeyTest.unsentRepetitionDoesNotDateTheCommittedCall` and `keyThatIsRetriedThroughoutAPartitionRunsOnce`.
