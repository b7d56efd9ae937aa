# A generic subtype over HTTP stores the wrong class

**Found by** an independent tester: `{"@type":"Fixed","value":5}` for a `Setting<Long>` stored an `Integer`.

**Cause and fix.** The subtype was converted as a raw type. It now gets the type arguments that follow from the declared type. The tester's script passes.

**Test.** `EventRoutesTest.resolvesTypeVariablesAgainstTarget`.
