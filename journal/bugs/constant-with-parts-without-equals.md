# A constant with a part that inherits `equals` lost its identity

**Found by** an independent tester, with an `unmodifiableCollection` in a stored constant, and a plain object in one that a client sent.

**Cause.** The decoded content was compared with the constant's by `equals`.

**Fix.** `StaticConstants` compares the encodings of the parts that are not equal. **Cost.** Two encodings of such a part.

**Test.** `ClientCopiesTest.constantWhosePartsInheritEqualsKeepsItsIdentity`.
