# Records that hold plain objects all collided

**Found by** an independent review. Filling a set with 20,000 of them exceeded the limits of an event.

**Cause.** A record's implicit `hashCode` was replaced by the stable one, in which each plain object is 1.

**Fix.** The record keeps the compiler's method, which only the JDK's tables call. They iterate in insertion order, so
nothing observes it. The application's own calls compute the stable value from the components. A hand-written `hashCode` over
plain objects still collides, since it can store what it computes.

**Regression.** An independent tester found that `Slot::hashCode` reached the compiler's method, so entries partitioned by it were lost after a restart.
Such references are now rewritten like calls (`HashCodeTest.enumHashesLikeItsName`).

**Test.** `HashCodeTest.recordsThatHoldPlainObjectsDoNotCollide`.
