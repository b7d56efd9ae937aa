# An `Instant` in two fields, a constant `Optional` and a string literal lost their identity

**Found by** an independent tester. After `created = updated = time`, `created == updated` was false in every later event. So was `name == DEFAULT` for an `Optional`, and `status == "open"`.

**Cause.** Only the application's own classes had [object ids](../value-identity.md).

**Fix.** If the application can compare its class with `==`, a shared scalar or `Ref` gets an id in the place of a constant's, so the format is unchanged.
Strings and `Optional` have no such place. Decoded strings are interned if an operand of `==` is declared `String`. Comparing two equal instances of `Optional` rejects the event.

**Rejected.** Interning all scalars would make two that are only equal identical. Rejecting `==` of equal strings would break programs that use it as a shortcut.

**Cost.** In such an application, each event encodes the scalars of those classes that it has read again, and first sharing one writes its source.

**Test.** `LibraryIdentityTest`. Its driver gave all events one random seed, and so equal ids; it now counts them.
