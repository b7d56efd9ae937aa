# A pause that made follow-ups dead letters

**Found by** an independent tester. After a pause of every node for 10 s, follow-ups of 100 ms were dead letters, because "the event's code ran until its deadline".

**Cause.** The time of a run was the elapsed time since its submission, which includes pauses and the wait for a worker.

**Fix.** The loop counts intervals of 250 ms in which a worker executes the run. A pause adds at most one, and the follow-up is retried.

**Cost.** On a loop whose timers take twice as long as scheduled, a follow-up that never ends is retried until the loop recovers.

**Test.** `SlowFollowUpTest`.
