# An application's log lines displaced audit lines

**Found by** a review of the known limits.

**How it showed.** Once 4 Mi characters were queued for a slow log, audit lines were dropped without a trace in that log.

**Cause.** `LogWriter` had one bound for all lines.

**Fix.** Audit lines have their own bound of 16 Mi characters. Beyond it, the audit log gets an error with the number of missing lines. Refusing events instead would let a blocked output stop every service with a named token.

**Cost.** Up to that much more memory while the log is blocked.

**Tests.** `LogWriterTest`.
