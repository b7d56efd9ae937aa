# A rejection's computed message is wrong in a Java client

**Found by** an independent tester. An exception's `getMessage` read a context in one of its fields. The node said `balance is 40`, and the client `balance is 0`. With a getter or `getCause()`, it threw.

**Cause.** The client ran the override again, on a placeholder and without the cause.

**Fix.** If the override does not give the node's message, the client instantiates a generated subclass that returns it.

**Still open** if the class is final or sealed, or `getMessage` is final. The node's message is then only in `getSuppressed()`. Falling back to a superclass would escape the caller's `catch` clause.

**Test.** `ComputedMessageTest`, whose final class is expected to fail.
