# A committed key is later called refused

**Found by** an independent tester: a key was repeated after 90 s, and that repetition's id was `refused` at 495 s.

**Cause and fix.** The repetition had a newer epoch than the stored outcome. A [repetition now renews the outcome](../idempotency-keys.md). The tester's script passes, with 117 look-ups.

**Test.** `IdempotencyKeyTest.repeatedCallIsLookedUpAsCommittedForFiveMinutes`.
