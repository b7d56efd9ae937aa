# Cancelled timers delayed the other overdue timers by minutes

**Found by** an independent tester. 2,000 timers came due during an outage of 3 s, and the application cancelled nine of ten. 40 s later, 172 of the other 200 had not run.

**Cause.** Suspended follow-ups drain because each success resumes two. A resumed one that had been cancelled resumed none, so with over half cancelled the chain ended,
and only the fallback of one a second remained.

**Fix.** A cancelled one resumes the next.

**A lead that remains.** Under contention alone, 201 timers stalled in one of two runs. `handleEventEnd` may overwrite the stall whose queue a success should resume.

**Cost.** None.

**Test.** `FollowUpHandDownTest.cancelledTimersDoNotDelayTheSuspendedOnes`.
