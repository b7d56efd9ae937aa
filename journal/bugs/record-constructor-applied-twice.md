# A record's constructor was applied twice to a client's argument

**Found by** an independent tester. With `cents = Math.max(0, cents - 100)`, a client sent 50 and the event received 0.

**Cause.** The node normalizes the arguments of older clients. It took any change that a further run did not repeat for such a normalization, even if the client had the same class.

**Fix.** The client sends a hash of the constructor's instructions, and of the methods and static initializers that those name. If the node has the same, its run only validates.
The former rule remains for a client with other code, where the bytes cannot tell what was applied. A changed override that the constructor reaches only by dispatch does not change the hash.

**Still open.** If a deployment only adds a validation to that constructor, an older client's 50 again arrives as 0.
`ClientCopiesTest.recordConstructorThatGainedAValidationIsAppliedOnce` is expected to fail. No fix has been tried.

**Cost.** About 10 bytes for each record in an argument whose constructor has code of its own.

**Test.** `ClientCopiesTest.unchangedRecordConstructorIsAppliedOnce` and `modificationInPlaceIsAppliedOnce`.
