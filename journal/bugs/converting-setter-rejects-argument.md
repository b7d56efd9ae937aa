# A converting setter made a valid argument a rejection

**Found by** an independent tester, in [an earlier fix](json-argument-bypasses-setter.md).

**How it showed.** A package-private `LocalDate day` with `setDay(String)` gave 409, and the advice to add a setter. So did `setTags(String...)`, and `setCount(long)` for an `int`.

**Cause.** The setter could not take the field's value, and an assignment would have bypassed its checks, so input could not set the field.

**Fix.** `ConvertingSetter` passes the value as text, as another numeric type, or in another container. A scalar field must then equal the input, so no conversion changes a value silently.

**Cost.** Any other setter, such as `setCreated(long)` for an `Instant`, may hold a check, so its member is still rejected. The message names the parameter type that is needed.

**Tests.** `JsonSettersTest`.
