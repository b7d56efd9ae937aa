# A newly assigned constant gets the removed field of a stored one

**Found by** a tester, in the simulator. An event read a stored `Plan.BASIC` and then assigned the constant elsewhere. After a rollback, that location had the first one's `months`, and not 0.

**Cause.** Removed fields are retained by object, and both locations held one object. Moving the stored value could not be told from assigning the constant.

**Fix.** Such a value is read as an alias: a copy that has the constant's id, and that a rewritten `==` treats as the constant. See `ConstantAliases`.
An immutable plain class that inherits `equals` or `hashCode` gets overrides that do the same for the JDK's collections.

**Rejected.** A plain copy. No such value was then `==` to its constant, which is worse.

**Cost.** Those methods, and each `==` that can compare immutable objects, call a hook that can read a thread-local variable.
`AtomicReference.compareAndSet` tells an alias from its constant, a loss of identity that the removal makes the operator confirm.

**Test.** `StoredConstantContentTest`.
