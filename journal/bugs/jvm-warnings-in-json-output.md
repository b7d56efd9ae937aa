# The JVM's warnings broke `status --json`

**Found by** an earlier review: after a JDK update, errors about the AOT cache preceded the JSON.

**Cause.** The JVM logs to standard output by default.

**Fix.** `bin/tenure` sends the JVM's log and its other output to standard error.

**Cost.** None.

**Test.** `TenureCommandIT.warningsOfTheJvmGoToStandardError`.
