# Scalar keys, strings and boxes did not keep their identity

**Found by** a developer, while fixing [shared scalars](shared-scalar-loses-identity.md). A `UUID` in a field and in a tracked set is two objects in a later event. Two equal strings are one.
A `Long` in two fields is two objects, and a stored `static final Long UNSET` is not `== UNSET`.

**Cause.** The ordered form of a key, and the encoding of a string, have no place for an object id.

**Fix.** Only if the application can compare the class with `==`:

- A box that the JDK does not cache gets an id like any other shared scalar or constant.
- A string without an id is read as interned, as before. Any other string is stored with an id at once, so sharing it later writes nothing.
- A scalar key has a stored key after its entry's value, as a record's has, which holds the id.

A version that compares nothing skips these ids. Format 3 cannot read them, so they belong to format 4.

**Rejected.** Rejecting `==` of equal values would break correct programs that use it as a shortcut, as in `if (value == previous) return`.

**Cost.** In such an application: 5 bytes for each computed string and shared box, a second copy of each such key, an `intern` for each string that is read or written, and further encodings of each key that an event reads.
An event that first shares a key or box writes its source. One `==` whose operands are both declared `Object` causes all of these.

**Tests.** `KeyIdentityTest`, `LibraryIdentityTest` and `ChangedSharingTest.scalarsWithIdsAreReadableByAVersionThatDoesNotCompareThem`.
