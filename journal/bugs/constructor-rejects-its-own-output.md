# A Java client cannot pass a value whose constructor rejects its own output

**Found by** an independent tester. A record required 7 digits and stored `555-1234`. Every call with it was rejected with "expected 7 digits, got 555-1234", as with a plain class. The same call commits over HTTP.

**Cause.** The node validates an argument by running its constructor on the fields that the client sent. `RecordFactory.createFromClient` does so before it compares
the [constructor's hash](record-constructor-applied-twice.md), and `InputConstructor.validateValues` has no hash.

**Still open.** The class rules only state the restriction.

**Test.** `FormattingConstructorTest`, an expected failure for both kinds of value.
