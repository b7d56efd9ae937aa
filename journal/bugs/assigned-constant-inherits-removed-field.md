# A newly assigned constant gets the removed field of a stored one

**Found by** a tester, in the simulator. An event reads a stored `Plan.BASIC` and then assigns the constant elsewhere. After a rollback, that location has the first one's `months`, and not 0.

**Cause.** Removed fields are retained by object, and both locations hold one object. Moving the stored value cannot be told from assigning the constant.

**Open.** Reading a value with a removed field as a copy passed the test. But no such value was then `==` to its constant, which is worse, and `constantKeepsItsIdentityWithoutARemovedComponent` failed.

**Test.** `StoredConstantContentTest.newlyAssignedConstantHasNoRemovedComponent`, an expected failure.
