# A newly assigned constant gets the removed field of a stored one

**Found by** a tester, in the simulator. An event reads a stored `Plan.BASIC` and then assigns the constant elsewhere. After a rollback, that location has the first one's `months`, and not 0.

**Cause.** Removed fields are retained by object, and both locations hold one object. Moving the stored value cannot be told from assigning the constant.

**Fix, for records.** Such a value is read as an alias: a copy that has the constant's id, and that a rewritten `==` treats as the constant. See `ConstantAliases`.

**Rejected.** A plain copy. No such value was then `==` to its constant, which is worse.

**Cost.** Each `==` that can compare records calls a hook. `AtomicReference.compareAndSet` tells an alias from its constant, a loss of identity that the removal makes the operator confirm.

**Open, for plain classes.** The JDK's collections call their inherited `equals` and `hashCode`, which would tell an alias from its constant.

**Test.** `StoredConstantContentTest`, whose `newlyAssignedConstantOfAPlainClassHasNoRemovedField` is an expected failure.
