# Changing a constant changed the values that were stored from it

**Found by** an independent tester. After deployments that needed no confirmation, a stored price of 1000 read as 1500, a stored `PRIVATE` as `PUBLIC`, and a read overwrote a removed component.

**Cause.** A stored value is read as its constant while their contents are the same. That test trusted the application's `equals`, which can ignore fields, or a canonical encoding, which omits the ids of parts.
Two constants that differed only in a removed component also became one object, which retained only one of the two values.

**Fix.** A stored part must have the same encoding, ids included, or else pass both of those tests. A value with a removed component is read only as the constant that its id names.

**Cost.** Reading a stored constant encodes its parts twice. That was not timed.

**Test.** `StoredConstantContentTest`.
