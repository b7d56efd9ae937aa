# `joinWaitlist` slowed with the length of the queue while the quota was exhausted

**Found by** an independent tester. About half of 1,500 joins for a section with 2,000 free seats were refused.

**Cause.** `holdSeatsForOffers` offered every free seat, with a timer each, and only then revoked the offers for which the quota had no seat.

**Fix.** It tests the course and the quota before each offer.

**Cost.** None.

**Test.** `RevokedOfferTest.exhaustedQuotaGetsNoOffersThatMustBeRevoked`.
