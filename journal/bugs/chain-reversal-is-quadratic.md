# Reversing a chain of 1,000 contexts was always refused

**Found by** an independent tester.

**Cause.** Each reversed edge raised the levels of the whole reversed part again. Only a new owner could be lowered instead.

**Fix.** An owner is also lowered if the run has changed its owners, and so writes it anyway.

**Cost.** Such an event reads up to four owners of that context.

**Test.** `OwnershipTest.chainIsReversedInLinearTime`.
