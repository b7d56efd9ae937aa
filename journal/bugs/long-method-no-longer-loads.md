# A method with thousands of null tests or comparisons no longer loads (open)

**Found by** a developer, who [measured the longest methods](stored-application-does-not-load.md) that each release loads.

**Cause.** The hooks before null tests, `==`, casts and `catch` blocks push the method over the JVM's 64 KiB of bytecode.

**Open.** No fix was attempted. Omitting the hooks would give wrong results. An analysis of operand types could omit some, and only splitting the method would cover every case.

**Test.** `LongMethodTest`, an expected failure.
