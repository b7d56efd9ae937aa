# Follow-ups of one event to one target run against the order of their due times

**Found by** an independent tester. With one node's clock 200 ms ahead, 8 of 40 timers with a delay of -10 ms ran after the event that was sent next.

**Cause.** A due time is from the coordinator's clock. The outbox's shard compared it with its own, but started a follow-up with no delay unconditionally.

**Fix.** Before such a follow-up, the shard starts the earlier timers that have a negative delay, whatever its clock shows. The tester's script then had no such reversal.

**Cost.** It reads the keys of the timers that are due between the two clocks' times.

**A second form** took no fault: timers of 50.2 and 50 ms ran in the order sent in 33 of 40 pairs, because a key has its due time in ms.
The number that orders a batch now has the microseconds in its high bits. Nothing parses that number, so the format is unchanged.

**Test.** `DueOrderTest`, in which each form fails without its fix.
