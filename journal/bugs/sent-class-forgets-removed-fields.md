# A field that returned with another type corrupted timers and stored outcomes

**Found by** an independent tester. A version with `long amount` was rolled back, and the next declared `double amount`. A timer refunded 1.235e-321, and a stored exception reported the same.

**Cause.** The descriptor forgot the removed members of a class that is only sent, and the class itself. The shape of a call has no subtypes or exceptions.

**Fix.** The descriptor keeps them like those of stored classes. Such a field returns with its old type without a confirmation.

**Cost.** A name stays reserved even if no such value remains.

**Tests.** `QueuedValuesTest.removedFieldOfASubtypeInATimerReturnsOnlyWithItsType` and `removedFieldOfAnExceptionReturnsOnlyWithItsType`.
