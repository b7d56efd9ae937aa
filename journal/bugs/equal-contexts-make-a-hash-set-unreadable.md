# Contexts that become equal make a stored hash set unreadable (open)

**Found by** an independent tester. One event changed a context so that it equals another in a field declared `HashSet`. Every read of the field is then
rejected, until one of the two changes again or the field is assigned.

**Cause.** Decoding adds the elements again, and refuses to drop one.

**Fix.** None, and none was tried. The JDK's hash tables cannot be filled without comparing, as [its trees can](read-drops-sorted-member.md).

**Test.** `StoredValueTest`, which is expected to fail.
