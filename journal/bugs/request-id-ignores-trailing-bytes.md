# A look-up ignores what follows a request id

**Found by** an independent tester. A look-up refuses a request for good, and it acted on the first part of a text that was no id.

**Cause and fix.** The parser stopped at the id's last field. It now requires the end of the text there.

**Test.** `EventRoutesTest.resolvesUnknownOutcomeByRequestId`.
