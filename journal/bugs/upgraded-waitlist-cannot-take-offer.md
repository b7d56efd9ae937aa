# A student who had waited since 0.1.0 could not enroll in the offered seat

**Found by** an independent tester, who upgraded a cluster with a waitlist and deployed the new `registration.jar`. `enroll` gave `SECTION_FULL` to the holder of the offer.

**Cause.** To spare most enrollments a read of the waitlist, each student recorded the waitlists that the student had joined. Students of 0.1.0 had no such record.
The record came with the fix of an earlier find, that a student who enrolled beside a free seat kept the offer too, and so held two seats.

**Fix.** The record is gone. Every enrollment asks the section, which is the only place that knows.

**Cost.** An enrollment reads two more units of its section.

**Tests.** `WaitlistTest.swapTakesTheOfferedSeat` and `enrollmentBesideAFreeSeatUsesTheOffer`. The upgrade itself was checked with the tester's script only.
