# After `leaveWaitlist`, an empty course was `COURSE_FULL`

**Found by** an independent tester, in 10 of 250 trials with one sequential client and no fault.

**Cause.** `leaveWaitlist`, `expireOffer` and `setCapacity` enter at the section, so only their follow-up released an offer's seats in the course and the quota.
Until then `enroll`, `enrollCart` and `swap` could get `COURSE_FULL` or `QUOTA_EXHAUSTED`, `acceptOffer` in another section `NO_OFFER`, and `joinWaitlist` queued beside a free seat.

**Fix.** A request that lacks only a seat in the course or the quota first does the work of those follow-ups, so waiting students keep their priority.
A `swap` does so before it frees its own seat, which would otherwise hide that the quota was exhausted.

**Cost.** None for an enrollment that commits without a waitlist. A `COURSE_FULL` or `QUOTA_EXHAUSTED` rejection also compares the held seat count of the context that rejects it.
If that is positive, it reads the course's sections, or the count of each of the department's courses and the sections of those that hold seats.

**Test.** `SurplusHeldSeatTest`.
