# A repeated key with equal arguments is a mismatch

**Found by** an independent tester, with a record's static constant and an equal record, and with `List.of(1)` and a `LinkedList` for an `Object`.

**Cause and fix.** The fingerprint covered a constant's object id, and the class id that tells a deque from a list. It now leaves both out.

A set and a list with the same elements still differ, as in Java. Over HTTP, an array for a `Collection` is a list.

**Test.** `IdempotencyKeyTest.constantsAndListClassesDoNotDistinguishCalls`.
