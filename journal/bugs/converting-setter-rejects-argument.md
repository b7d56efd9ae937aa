# A converting setter made a valid argument a rejection

**Found by** an independent tester, in [an earlier fix](json-argument-bypasses-setter.md).

**How it showed.** A package-private `LocalDate day` with `setDay(String)` gave 409, and the advice to add a setter. So did `setTags(String...)`, and `setCount(long)` for an `int`.

**Cause.** The setter could not take the field's value, and an assignment would have bypassed its checks, so input could not set the field.

**Fix.** `ConvertingSetter` passes the value as text, as another numeric type, or in another container. A scalar field must then equal the input, so no conversion changes a value silently.

A tester then found that `[3, 3, 1]` lost an element through a setter's `Set`, and that a `BigDecimal` of `10` was rejected since a `double` made it `10.0`. The first is rejected, and decimals are compared by value.

**Cost.** Any other setter, such as `setCreated(long)` for an `Instant`, may hold a check, so its member is still rejected. The message names the parameter type that is needed.

**Tests.** `JsonSettersTest`.
