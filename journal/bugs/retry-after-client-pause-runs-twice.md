# An immediate retry runs twice after its client was paused

**Found by** an independent tester. A client was paused and cut off for 500 s, with keyed calls in flight that had committed. Each returned `Unknown` afterwards and was repeated 200 ms later. All 30 took effect twice.

**Cause.** A client [protects the retries](unsent-repetition-dates-committed-call.md) of a key until it has been idle for five minutes, and measured that from the last call's submission.

**Fix.** It measures from the call's completion.

**Not covered.** A retry that follows its `Unknown` by more than five minutes, for whatever reason, may start a new event.

**Test.** `ClientProtocolTest.retryOfACallThatOutlastedAPauseHasTheEpochOfThatCall`.
