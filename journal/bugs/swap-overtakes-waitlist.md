# In a full course, a `swap` took the seat of a waiting student

**Found by** an independent tester, with no fault.

**Cause.** An offer needs a seat in the course and the quota, so a section can have both a free seat and a queue. A `swap` within the course or the department frees such a seat for itself, and took the section's seat too.

**Fix.** A `swap` must leave one free seat for each student who waits ahead of it, or it is rejected with `SECTION_FULL`. `acceptOffer` no longer withdraws the offer before its `swap`, which needs to see it.

**Rejected.** An offer without a seat in the course, for a student of another of its sections, would need that seat again whenever the student dropped the other section.

**Cost.** The seat stays empty until the course and the quota have room, or the first student swaps into it.

**Test.** `WaitlistTest.swapInAFullCourseLeavesTheSeatToTheFirstWaitingStudent`.
