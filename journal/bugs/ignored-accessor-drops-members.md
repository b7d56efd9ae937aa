# An ignored accessor dropped ordinary members

**Found by** an independent tester, in [an earlier fix](jackson-ignore-by-name.md).

**How it showed.** With `@JsonIgnore getFullName()` and `setFullName`, the argument `{"first":"Ada","last":"Byron"}` committed two nulls. `@JsonIgnore isZero()` removed `amountCents` from results.
`@JsonIgnoreProperties` also stopped hiding a renamed field by its Java name, and `"admin"` did not hide `isAdmin`.

**Cause.** Every field that an ignored accessor touched was hidden, unless it had an accessor of its own name. Jackson also reaches fields by constructors and by other accessors.

**Fix.** The analysis of setters is deleted: an accessor of another name never hides a field from arguments. An ignored getter hides from results the field that it returns, unless a visible getter returns it too.
A computed `boolean` hides nothing. If a getter computes another value from a field that is not plainly visible, a new version is refused, and a stored one hides the field unless a visible getter reads it.
An ignored name matches the Java name, the JSON name, and the property of a field `isX`.

**Rejected.** Showing every field that some visible getter reads: `isPasswordSet()` would expose the hash.

**Cost.** Such a class needs one annotation on the field before its next deployment.

**Tests.** `JacksonAnnotationsTest`.
