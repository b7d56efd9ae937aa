# An exception after a run stopped each next leader

**Found by** an independent tester, from the source. No input is known that causes one.

**Cause.** Building the footprint, planning a dead letter and prefetching follow the application's code, outside its handler. An exception there ended the node.
A follow-up is in the log, so the next leader would run it and end too.

**Fix.** The planner logs the exception and refuses the event as an `internal error`. A follow-up becomes a dead letter. A run changes nothing outside itself, so the node's state stays valid.

**Cost.** In the simulator such a defect now shows as a refusal or a dead letter with a logged stack trace, and no longer as an exception.

**Test.** `RuntimeDefectTest`, with a runner that throws.
