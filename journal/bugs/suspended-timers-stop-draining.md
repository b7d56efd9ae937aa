# Suspended timers drained at one a second

**Found by** an independent tester: 201 contended timers stalled for minutes in one of two runs, without a fault. Another showed it after a failover and after `move context`. In the simulator, 240 of 1,000 timers for one list had run 3 s after
a delay of the messages had ended.

**Cause.** A queue of suspended follow-ups drained only through the successes of those that it had resumed. Timers that were suspended for a briefly silent shard were
handed down once they ran, which replaced their stall, so their successes resumed another queue. One that was refused, overran or waited for a held context resumed none either.
[The fix for cancelled timers](cancelled-timers-stall-others.md) had covered one case of this kind.

**Fix.** A follow-up that leaves a stall in any way resumes a successor. And once a second, each queue fills the free ones of the 256 slots until a follow-up is suspended for its stall again,
which depends on no resumed one.

**Cost.** While a stall lasts, up to 256 of its follow-ups start and are suspended again each second, instead of one.

**Tests.** `FollowUpHandDownTest.suspendedTimersDrainAlthoughTheResumedOnesAreHandedDown` and `suspendedTimersDrainAlthoughTheResumedOnesAreBlocked`.
