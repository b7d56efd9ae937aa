# An event of one second starved beside five writes a second

**Found by** an independent tester. It read a field that another client set every 200 ms, and all nine calls were refused at their deadline.

**Cause.** A stale attempt keeps its access, but gave it up as stuck 25 ms into its repeated run. That timeout doubles, and exclusive admission follows 16 stale plans, but neither fits into 6 s.

**Fix.** After a complete run of 200 ms or more, the attempt is not stuck for twice that duration while a worker repeats the run. That does not apply if the repetition cannot end before the deadline.

**Cost.** Conflicting events wait for the repetition. A contended event still needs two runs within its deadline.
Beside eight clients that repeated such a write, the slowest small write took 3.9 s instead of 0.3 s, in one run each.

**Still open.** Access is kept for at most 4.5 s, so a longer follow-up starves while the writes last: `ContendedFollowUpTest` is expected to fail.
Without that bound, a run of 7 s made the writers miss their deadlines, as `RenewedDeadlineTest.writesMeetTheirDeadlinesBesideARepeatedRun` showed.

**Rejected.** Moving to exclusive admission at once, which starts without access and so takes a third run.

**Test.** `RepeatedRunTest.longEventCommitsBesideFrequentWrites`.
