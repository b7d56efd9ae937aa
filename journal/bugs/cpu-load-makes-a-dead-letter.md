# Other clients' CPU load turned a follow-up into a dead letter

**Found by** an independent tester. Beside 12 busy clients on two cores, a follow-up of 2.5 s "ran until its deadline".

**Cause.** The limit of 9 s counted elapsed time, and up to ten threads shared those cores.

**Fix.** The second try is charged its thread's CPU time, but at least a sixteenth of the elapsed time, so that blocked code ends too.
That alone left the follow-up in retries for as long as the load lasted, so the try's [deadline is renewed](long-follow-up-misses-in-every-try.md) too.

**Cost.** On a busy node, endless code keeps its worker and its long-run slot for longer.

**Tests.** `SlowFollowUpTest.cpuTimeOfOtherThreadsCausesNoDeadLetter` and `endlessCodeOnABusyNodeBecomesADeadLetter`, and `RenewedDeadlineTest.followUpTakesEffectWhileOtherThreadsUseMostOfTheCpu`.
