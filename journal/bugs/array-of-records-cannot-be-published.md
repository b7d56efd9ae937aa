# An array of records could not be published

**Found by** an independent tester.

**How it showed.** `publish` rejected a `Line[]` with "declare its own type", which it gives no way to do.

**Cause.** A message is encoded as `Object`, and only stored state could name the class of such an array.

**Fix.** A result or message has the same prefix, with the name of the class. Nodes and clients of format 8 can read it, and such a client gets an `Object[]`.

**Cost.** Each element names its class.

**Tests.** `UntypedValueTest.arrayOfRecordsCanBePublished` and `arraysInAnUntypedResultKeepTheirClasses`.
