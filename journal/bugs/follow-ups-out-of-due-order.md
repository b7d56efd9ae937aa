# Follow-ups of one event to one target run against the order of their due times

**Found by** an independent tester. With one node's clock 200 ms ahead, 8 of 40 timers with a delay of -10 ms ran after the event that was sent next.

**Cause.** A due time is from the coordinator's clock. The outbox's shard compared it with its own, but started a follow-up with no delay unconditionally.

**Fix.** Before such a follow-up, the shard starts the earlier timers that have a negative delay, whatever its clock shows. The tester's script then had no such reversal.

**Cost.** It reads the keys of the timers that are due between the two clocks' times.

**Test.** `DueOrderTest`, which fails without the fix.
