# HTTP rejected an object whose computed set equalled the input

**Found by** an independent tester, who posted the JSON that the node had returned, and got 409.

**Cause.** `InputConstructor` compared encodings, which include a container's class and order. The constructor had made a `TreeSet`.

**Fix.** It compares the canonical forms, as idempotency keys do.

**Cost.** None.

**Test.** `EventRoutesTest.acceptsComputedSetThatEqualsTheInput`.
