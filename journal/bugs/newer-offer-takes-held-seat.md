# The holder of a reserved seat was rejected with `COURSE_FULL`

**Found by** an independent tester, in 9 of 200 races between `setCapacity` and `acceptOffer`, with no fault.

**Cause.** A higher capacity makes an offer for which only its follow-up holds a seat. `removeCandidate` compared the counts of offers and held seats, so it left the accepted offer's seat to the new offer.

**Fix.** The held seats belong to the oldest offers. `removeCandidate` frees one if the student's offer is among them.

**Cost.** None.

**Test.** `RevokedOfferTest.newerOfferDoesNotTakeTheHeldSeatOfAnAcceptedOne`.
