# A placeholder has the wrong subclass, and its fields read as 0

Superseded by [the rule for client objects without state](../client-objects-without-state.md).

**Found by** an independent tester. `record Order { Order { total = product.cents * quantity; } }` read a package-private field of a placeholder, and a total of 0 was committed.
In a result, such a field reads as 0 too, and `instanceof` or a `switch` sees the declared class, or any subclass of a sealed one.

**Cause.** A placeholder can override methods, but not field reads. The node keeps what the client's constructor has computed. A result has only a context's key, which names the root class.

**Fix, for the committed value.** The client refuses a record whose canonical constructor computes a component and reads a context's field directly. See `ContextReads`. A constructor that only validates is still sent, and runs on the node.

**Cost.** It is refused even if the component does not depend on the field.

**Open, for the client's own reads and type tests.** One attempt failed: `PlaceholderClasses.findUnguardedMember` counted every instance field other than the id, not only public ones.
Both calls of the expected failures then threw before they were sent. But that refuses every result with a context class that has state, and 5 of the 11 cases of `ClientValuesTest` failed.
It breaks programs that only pass the placeholder on, which the first manual allows.
Sending the subclass was not attempted. It changes the encoding of results, which older clients decode and the outcome table stores.

**Test.** `PlaceholderStateTest`, whose `nonPublicFieldDoesNotReadAsZero` and `placeholderHasTheSubclassOfItsContext` are expected failures.

Another tester found that the constructor of a plain immutable class can still compute a field from a placeholder, and commit the 0. `ConstructorProbe.probeObject` lacks the check that records have.
