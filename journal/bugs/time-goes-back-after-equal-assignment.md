# The time went back after an assignment of an equal value

**Found by** an independent tester. One event renewed a lease by storing the value that was there. A later event that replaced it saw an earlier `getTime()`, in 100 of 100 pairs.

**Cause.** An assignment of the value that the run had read was dropped from the plan, and only effects record their time.

**Fix.** A run that has read the time keeps such assignments.

**Cost.** Such an event is a write: it takes exclusive access and is logged.

**Test.** `EventTimeTest.timeIncreasesAmongAssignmentsOfAnEqualValue`.
