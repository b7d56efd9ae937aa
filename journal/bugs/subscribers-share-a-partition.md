# Two subscribers worked on one partition after an outage

**Found by** an independent tester. After an outage of over 8 s, a second subscriber handled messages 1 to 3 of a key while the first was still in message 1.

**Cause.** A renewal that timed out ended all renewals, although the handler ran on. The converse was there too, by reading: the subscriber had no deadline of its own, so a late answer let it start messages after its lease had expired.

**Fix.** Renewals continue until the leader says that the lease is lost. The handler starts a message only within 10 s of the sending of the last request that granted or renewed the lease.

**Cost.** One read of the clock for each message.

**Tests.** `LeaseTest.slowHandlerKeepsItsLeaseThroughAnOutageThatOutlastsARenewal` and `subscriberStartsNoMessageAfterItsLeaseMayHaveExpired`.
