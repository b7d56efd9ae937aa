# A client's submission queue has no bound, and outlives its loop

**Found by** a review of the journal, and by an independent tester from the source.

**Cause.** Submitters were only slowed, by 0.5 ms, and payloads were not counted: 65,536 submissions of 4 MiB met no limit. If the client's loop failed,
the queued submissions never completed, and a node's HTTP endpoint kept the failed client.

**Fix.** The queue holds 256 MiB, where a submission counts 1 KiB more than its payload. Beyond that a call is refused as `overloaded`. A keyed call or a look-up is
unknown, since only its shard can refuse it. A failing loop completes what is queued in the same way, and the endpoint opens another client.

**Cost.** One more small allocation for each submission; not measured.

**Tests.** `SubmissionQueueTest.declinesAnotherThreadBeyondTheByteLimitUntilTheLoopHasDrained`, `GatewayConnectionIT.openingWaitsForNoShard`,
`EventRoutesTest.connectsAgainAfterTheConnectionHasFailed`.
