# An application that 0.1.0 stored did not load, and could not be replaced

`TimeCallOutliner` was [deleted later](../oversized-stored-methods.md).

**Found by** an independent tester. A method with 1,700 `new BigDecimal(...)`, or a static initializer with a large `modPow`, made the upgraded
cluster refuse every event and every deployment.

**Cause.** The new checks of operands pushed the method over 64 KiB, and their limits applied to initializers. The first deployment
loads the stored application to describe it.

**Fix.** A method that exceeds the limit is rewritten again without those checks, and runs on a worker. Initializers are exempt, and
are no longer aborted to give other runs memory. Other passes, such as that for currencies, can still push a method over the limit. A deployment
then describes the stored application from `DeclarationStubs`.

**A second form.** An independent tester's corrected jar was refused too, because the stubs kept short methods and the initializers of enums. It was reproduced by upgrading a cluster of 0.1.0
whose enum calls `ZoneId.of` 7,000 times. The stubs now keep no code, and `EnumStub` creates an enum's constants.
The stubs compare nothing by identity, so that deployment can need `--drop identity`.

**A third form.** A developer searched for the longest method of 21 kinds that each release loads. Counts are repetitions in one method, to within 32; * marks javac's own limit.

| repeated code | 0.1.0 | before this fix | after |
| --- | --- | --- | --- |
| enum constant with `ZoneId.of` | 2,976* | 2,496 | 2,976* |
| enum constant with `ZonedDateTime.of` | 2,112* | 992 | 2,112* |
| null test | 9,344* | 6,528 | unchanged |
| `==` on a JDK enum; on objects | 5,952*; 7,264 | 4,096; 3,616 | unchanged |
| `instanceof List`; cast to `ArrayList`; assigned `keySet()` | 5,952*; 13,088*; 9,344* | 5,024; 5,952; 4,352 | unchanged |
| `catch` block | 3,168 | 2,976 | unchanged |

Other enums, switches and array tables load at least as long as in 0.1.0. `TimeCallOutliner` now moves an oversized method's `java.time` calls into bridge methods.
The other hooks preserve Java's semantics, so they cannot be omitted, and a call is no shorter than a comparison; the changelog has the upgrade step.
`cluster start` reports an unloadable stored application after 10 s instead of 120 s, and recommends `deploy`. The stubs keep the parameter names of `javac -g`, without which that needed `--drop parameter-order`.

**Cost.** Such a method or initializer can occupy its thread for as long as one library call takes, as in 0.1.0.

**Test.** `StepLimitTest.methodThatItsChecksWouldPushOverTheSizeLimitRunsOnAWorker`, `StaticInitializationTest.limitsOnLibraryCallsDoNotApply`, `StepLimitTest.timeZoneHooksDoNotPushAMethodOverTheSizeLimit`, `ReadinessProbeTest` and `DeclarationStubsTest`.
`ReadinessProbeTest` fails, after 120 s, if the probe ignores load failures.
