# A freed quota seat was never offered, and a newcomer took it

**Found by** an independent tester, in half of 40 trials with no fault. `setCapacity` revoked an offer, and a `joinWaitlist` committed before its follow-up.

**Cause.** `joinWaitlist` released the seat that the offer had held, without offering it to blocked sections. The follow-up then saw a quota that was not exhausted, and skipped other courses.
A `drop` that released several seats made the same wrong inference.

**Fix.** Every release passes the seat on, and asks whether a limit was reached before it releases anything.

**Cost.** `joinWaitlist` also reads the department's blocked sections.

**Test.** `RevokedOfferTest`.
