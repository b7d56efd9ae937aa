# Standing copies that never expired

**Found by** an independent tester. A shard had read a price on another shard 100 times, and later lost its majority. Every write of the price was then refused.

**Cause.** A write must delete each standing copy, and a shard kept its copies for ever.

**Fix.** A shard gives up a copy that it has not read for one to two seconds, in one commit with the holder unit.

**No fix is possible** for the remaining case. A shard that fails while it is reading the unit blocks its writers until it returns. The writer cannot tell a failed shard from one that is cut off and still serves
its copy, and in the second case any write that it acknowledges is followed by a stale read.
A lease would make strict serializability depend on clocks: a suspended machine resumes with a lease that its own clock still calls valid. Removing standing access would not help under steady reads either, because the failed shard's prepared
events hold the same unit. It would free the writers only if none of those was prepared at the failure, and would put a much-read shard on the path of every event.
A shard cannot both read without asking the unit's home and let the home write without asking it, so no fix keeps standing access. `FailedShardIssueTest.writerCommitsAfterItsReaderFails` shows it.

**Cost.** One more commit for each idle period, after which the shard needs 32 reads for a new copy.

**Tests.** `UnneededShardTest.writerDoesNotWaitForAnEarlierReaderThere` and `StandingAccessTest.copiesLastOnlyWhileTheyAreRead`.
