# A rejection's computed message is wrong in a Java client

Superseded by [the rule for client objects without state](../client-objects-without-state.md).

**Found by** an independent tester. An exception's `getMessage` read a context in one of its fields. The node said `balance is 40`, and the client `balance is 0`. With a getter or `getCause()`, it threw.

**Cause.** The client ran the override again, on a placeholder and without the cause.

**Fix.** If the override does not give the node's message, the client instantiates a generated subclass that returns it.

**Still open** if the class is final or sealed, or `getMessage` is final. The node's message is then only in `getSuppressed()`.

| attempt | result |
| --- | --- |
| Define the subclass anyway, as an ordinary or a hidden class | Tried. The JVM throws `IncompatibleClassChangeError` for both |
| Fall back to the nearest superclass that can be extended | Tried. The exception escapes the caller's `catch` clause, which breaks correct clients of 0.1.0 |
| Refuse the class when it loads | Not built. Stored applications must load, and the class is correct over HTTP |
| Send the fields that `getMessage` reads | Not built. It discloses more than the message, such as a secret of which that has only the length |

**Test.** `ComputedMessageTest`, whose final class is expected to fail.
