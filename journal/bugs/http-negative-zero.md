# HTTP turns -0.0 into 0.0

**Found by** an earlier review.

**Cause.** Fractions were parsed as `BigDecimal`, which has no negative zero. The first fix replaced them with the `double` -0.0. That missed `-0`, and cost
a `BigDecimal` of `-0.00` its scale.

**Fix.** A negative zero keeps its text until the declared type is known.

**Tests.** `EventRoutesTest.convertsValueInBothDirections` and `selectsTargetAndMethodByPath`.
