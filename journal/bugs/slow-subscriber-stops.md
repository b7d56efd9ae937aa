# A subscriber on a slow link stopped for good

**Found by** an independent tester. With 2 Mbit/s to each node and a backlog of 24 MB, no message arrived after 20 s, also for a second subscriber.

**Cause.** A poll was resent while its batch was arriving, and each copy got the batch again and renewed the lease. Soon every batch took longer than the 8 s of its call, and was discarded.

**Fix.** A poll is neither resent nor timed out while a large reply of its leader arrives, for up to two minutes. A batch that has used half of its lease in transit renews it before the handler starts.
The first attempt still suspected the leader meanwhile. In the simulator that moved leaders and opened relays, and each sent the batch again, so suspicion waits for 16 s.

**Cost.** If a leader stalls in the middle of a reply, its subscriber can take 16 s to look for the next one.

**Tests.** `SlowSubscriberTest`.
