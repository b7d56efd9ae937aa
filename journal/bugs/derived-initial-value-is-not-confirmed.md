# A field that derives from an existing parameter was added without confirmation

**Found by** an independent tester. After a version added `freeSeats = capacity`, every existing section had 0 free seats.

**Cause.** Any expression with a parameter counted as no initial value.

**Fix.** A parameter is not new if its constructor existed, or if it also reaches an existing field or another constructor. Such a field needs `--drop`.

**Tests.** `ChangedDeclarationsTest.fieldThatDerivesFromAnExistingParameterNeedsConfirmation` and the three tests after it.
