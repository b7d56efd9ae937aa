# A course of about 2^31 credits passed the credit limit

**Found by** an independent tester, as a lead from the source.

**Cause.** `Student.addSection` summed credits in an `int`, which overflowed for a student with another enrollment.

**Fix.** The sum is a `long`, as it already was in the catalog's validator.

**Cost.** None.

**Test.** `RegistrationRulesTest.creditSumDoesNotOverflow`.
