# An event of one second starved beside five writes a second

**Found by** an independent tester. It read a field that another client set every 200 ms, and all nine calls were refused at their deadline.

**Cause.** A stale attempt keeps its access, but gave it up as stuck 25 ms into its repeated run. That timeout doubles, and exclusive admission follows 16 stale plans, but neither fits into 6 s.

**Fix.** After a complete run of 200 ms or more, the attempt is not stuck for twice that duration while a worker repeats the run. That does not apply if the repetition cannot end before the deadline.

**Cost.** Conflicting events wait for the repetition. A contended event still needs two runs within its deadline.
Beside eight clients that repeated such a write, the slowest small write took 3.9 s instead of 0.3 s, in one run each.

**Longer follow-ups.** Access is kept for at most 4.5 s, so a longer follow-up starved while the writes lasted. After two long tries of four stale plans each, the next is now exclusive, and renews its deadline by 27 s.
Its first deadline is not longer, since a run on the event loop must commit within 10 s of the creation time that it stores.
Writers that would wait for over 6 s are refused during that try.

**Still open.** Such a follow-up is up to two minutes late, so `ContendedFollowUpTest.followUpOfSevenSecondsTakesEffectBesideWrites`, which allows one, is expected to fail.
`RenewedDeadlineTest.writesMeetTheirDeadlinesBesideARepeatedRun` requires that no write is refused in that minute. A hold of 7 s and a deadline of 6 s cannot satisfy both.

**Rejected.** Moving to exclusive admission at once, which starts without access and so takes a third run.

**Tests.** `RepeatedRunTest.longEventCommitsBesideFrequentWrites` and `ContendedFollowUpTest.starvedFollowUpTakesEffectWithinTwoMinutes`.
