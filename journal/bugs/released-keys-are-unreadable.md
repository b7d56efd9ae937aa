# Some keys that 0.1.0 stored could not be read

**Found by** an independent tester, and reproduced by writing 1,049 combinations of a value and a location with 0.1.0 and using them after the upgrade.

**Cause.** A key declared `LinkedHashSet`, `SequencedSet` or `SequencedMap` was decoded as a hash table, whose cast is refused. Iteration also encoded each key
again with the check of equality, which refuses an `ArrayDeque` and a record with a `final equals`. Values of about 50 nested lists
failed too, because a selector of a class counted as a level; that had already been corrected.

**Fix.** The declared type selects the class, and iteration omits the check. Adding or looking up a deque key is still refused, since Java compares it
by identity. The upgrade step is to copy such entries.

**Not fixed.** A nested set of two deques with equal content is refused as malformed. 0.1.0 dropped one of them at the first read.

**Test.** `StoredKeyTest`.
