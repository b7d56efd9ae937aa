# A deployment over an unloadable application missed timers and constants

**Found by** an independent tester, as a regression of [another fix](stored-application-does-not-load.md). A corrected jar renamed a method that only an enum constant's argument scheduled.
`deploy` asked for no `--drop`, and the pending timer became a dead letter. A changed static constant was not listed either.

**Cause.** `EnumStub` dropped the class references of an enum's initializer and constructors, so the survey of follow-ups omitted those classes. Stubs run no initializers, so they describe no constants.

**Fix.** A method of the stub that never runs keeps those references. Over stubs, each constant of the new version that the stored descriptor lacks needs `--drop`.

**Cost.** That one deployment also asks for unchanged and new constants.

**Tests.** `DeclarationStubsTest.stubsKeepAFollowUpThatOnlyAnEnumConstantRefersTo` and `constantThatStubsCannotDescribeNeedsConfirmation`.
