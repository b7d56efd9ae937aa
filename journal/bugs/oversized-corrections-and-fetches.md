# Corrections and fetches above the size of a message

**Found by** an independent tester, from the source. With an id of 1,000 characters, 12,000 stale fields gave an answer of 36 MB. 1,100 missed keys
of 16 KiB gave a message of 39 MB. The network drops a message above 32 MiB, and so each resend.

**Cause.** The limit on corrections counted no context ids. A fetch was limited only by its number of reads, and its answer counted no ids or bounds.
Validation also copied every stale value before the limit applied, although the plan holds only their digests.

**Fix.** All three count ids and keys, and a fetch is split at 1 MiB. Correction number *n* carries its value only up to 4 MiB / *n*, and otherwise makes the next run fetch it.

**Cost.** A plan with many large stale values needs a fetch more.

**Tests.** `MessageSizeTest` and `GuardValidatorTest.onlyTheFirstCorrectionsCopyLargeValues`.

A related suspicion was that the headers of new contexts, which the limit of 24 MiB omits, could overflow a log entry. The coordinator measures the finished
plan, headers included, and refuses it as `too large`: `LargeEventTest.counterValuesCountAgainstTheSizeOfALogEntry` and `OversizedFollowUpTest` cover that check.
