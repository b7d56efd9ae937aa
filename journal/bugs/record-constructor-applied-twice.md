# A record's constructor was applied twice to a client's argument

**Found by** an independent tester. With `cents = Math.max(0, cents - 100)`, a client sent 50 and the event received 0.

**Cause.** The node normalizes the arguments of older clients. It took any change that a further run did not repeat for such a normalization, and reverted any other.

**First fix.** The client sends a hash of its constructor's code, and a node with the same hash only validates. A deployment that only added a validation brought the bug back.

**Fix.** The client also runs its constructor again, on copies, and sends a hash of what that would change. If the node's constructor changes the argument:

| the client's constructor | result |
| --- | --- |
| has the same code, or would make the same change | the value as it was sent, with any added component supplied |
| has no code of its own | the node's change, once |
| would change nothing, and the node's change is idempotent | the node's change |
| anything else | the event is rejected, since the original arguments cannot be recovered |

A test expected 0 for 50 under a client's fee of 2 and a node's of 100. That was both fees, and the same rule gave 0 for 101. It now expects the rejection.

**Cost.** For each record in an argument whose constructor has code of its own: about 15 bytes, and on the client one more run of it, a copy and two more encodings.

**Test.** `ClientCopiesTest.recordConstructorThatGainedAValidationIsAppliedOnce`, and the tests beside it.
