# Follow-ups that waited for space stopped every timer

**Found by** an independent tester. With 235,000 follow-ups behind a full backlog, no unrelated timer fired in 60 s. With 207,000 behind full storage, the timers that would have deleted 70% of the data never ran.

**Cause.** Each refused follow-up returned to the ready queue after 1 s, and the outbox was read only while that queue was short. Once the retries saturated the loop, no later follow-up was seen.

**Fix.** Such streams are parked, by resource: the scheduler forgets them, apart from a hash. A sweep of the outbox finds them again, at 160 tries a second plus two for each success.
Any other stream that has to wait is parked too once a shard tracks 2,048, which also bounds the heap of suspended ones.

| option | verdict |
| --- | --- |
| Give the outbox priority over retries | Every waiting stream then stays on the heap, in about 280 bytes by its fields, against about 100 that the storage limit counts |
| Forget a refused stream altogether, and scan again | A stream's later timer is elsewhere in the key order, and would overtake |
| **Keep the hashes of the waiting streams** | 11 to 21 bytes each |

**Cost.** A parked follow-up resumes up to 1 s after its resource is free, as before. One that could run can wait behind others of the same resource that cannot, for a second for each 160.

**Test.** `ParkedFollowUpTest`.
