# A cluster file with a named token switched TLS off

**Found by** an independent tester. Every call to a TLS cluster was `NOT_CONNECTED`.

**Cause.** With a token, the builder ignored the file's credentials directory.

**Fix.** That directory supplies `ca.crt` unless one is set.

**Tests.** `ClientBuilderTest.tokenUsesTheCertificateOfTheClusterFile`.
