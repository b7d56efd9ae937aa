# A Java client cannot pass a value whose constructor rejects its own output

Superseded by [the rule for record constructors](../record-constructors.md).

**Found by** an independent tester. A record required 7 digits and stored `555-1234`. Every call with it was rejected with "expected 7 digits, got 555-1234", as with a plain class. The same call commits over HTTP.

**Cause.** The node validates an argument by running its constructor on the fields that the client sent. `RecordFactory.createFromClient` does so before it compares
the [constructor's hash](record-constructor-applied-twice.md), and `InputConstructor.validateValues` has no hash.

**Why the call cannot commit.** A client's classes are not rewritten, so the constructor's input is gone. The node could only skip the validation when the client says that it has the same constructor.
Any caller can send that claim with any fields, and would store a value that no constructor accepts.

**Mitigation.** The client reports that its converting constructor threw on its own output. If the node's throws too, the rejection says so, and names the remedy, a static factory method.
The node decides, since its version may accept both forms.

**Cost.** On the client, a second run of the constructor of an immutable plain object, if it converts its arguments.

**Test.** `FormattingConstructorTest`. Its two expected failures were first replaced by checks of the message. A reviewer objected that the call still fails, and they were restored.
