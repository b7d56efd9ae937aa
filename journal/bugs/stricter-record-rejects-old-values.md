# A stricter record constructor made stored values unreadable

**Found by** an independent review. The deployment was accepted, and reads were rejected.

**Cause.** Decoding ran the constructor.

**Fix.** It [no longer does](../value-identity.md). The case already passed.

**Test.** `ConstructionTest.storedRecordStaysReadableWhenItsConstructorBecomesStricter`.
