# Scalar keys and strings do not keep their exact identity (open)

**Found by** a developer, while fixing [shared scalars](shared-scalar-loses-identity.md). A `UUID` in a field and in a tracked set is two objects in a later event. Two equal strings are one.

**Cause.** The ordered form of a key, and the encoding of a string, have no place for an object id.

**Ruled out, without being built.** An id changes the format of stored values, and makes an event that copies a key write its entry.
Rejecting `==` of equal values would break correct programs that use it as a shortcut before `equals`.

**Test.** `KeyIdentityIssueTest`, expected to fail.
