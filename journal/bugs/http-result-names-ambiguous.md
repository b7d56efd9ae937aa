# HTTP results are ambiguous, or are refused as arguments

**Found by** an independent tester.

| how it showed | cause | fix |
| --- | --- | --- |
| `Payment.Created` and `Refund.Created` had the same JSON | `@type` was always the simple name | It is the binary name where the simple one is ambiguous for the declared type |
| A context returned as an interface gave 400 when sent back | A key names only the topmost context class, which need not implement the interface | An argument may name that class. The event checks the context's real class |
| A `Year` was a number, and gave 400 | Jackson's default | It is a string |

The test then showed that a `YearMonth` after 9999 lacked the sign that its parser requires.

**Test.** `EventRoutesTest.convertsValueInBothDirections`. The tester's script passes.
