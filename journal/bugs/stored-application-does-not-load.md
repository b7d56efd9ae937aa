# An application that 0.1.0 stored did not load, and could not be replaced

**Found by** an independent tester. A method with 1,700 `new BigDecimal(...)`, or a static initializer with a large `modPow`, made the upgraded
cluster refuse every event and every deployment.

**Cause.** The new checks of operands pushed the method over 64 KiB, and their limits applied to initializers. The first deployment
loads the stored application to describe it.

**Fix.** A method that exceeds the limit is rewritten again without those checks, and runs on a worker. Initializers are exempt, and
are no longer aborted to give other runs memory. Other passes, such as that for currencies, can still push a method over the limit. A deployment
then describes the stored application from `DeclarationStubs`.

**A second form.** An independent tester's corrected jar was refused too, because the stubs kept short methods and the initializers of enums. It was reproduced by upgrading a cluster of 0.1.0
whose enum calls `ZoneId.of` 7,000 times. The stubs now keep no code, and `EnumStub` creates an enum's constants. `cluster start` still fails after 120 s, but leaves the nodes running for `deploy`.
The stubs compare nothing by identity, so that deployment can need `--drop identity`.

**Cost.** Such a method or initializer can occupy its thread for as long as one library call takes, as in 0.1.0.

**Test.** `StepLimitTest.methodThatItsChecksWouldPushOverTheSizeLimitRunsOnAWorker`, `StaticInitializationTest.limitsOnLibraryCallsDoNotApply` and `DeclarationStubsTest`.
