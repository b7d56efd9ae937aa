# A browser's `EventSource` closed for good in a rolling restart

**Found by** an independent tester: 5 to 16 of 120 streams reconnected while their node was starting.

**Cause.** The node answered 502, and by the HTML standard `EventSource` reconnects after no status but 200.

**Fix.** A temporary failure of a watch is a `refused` event in a stream with status 200. The stream goes on if the watch has started, and ends otherwise. A 429 stays for a client that does not accept `text/event-stream`.

**Tests.** `SlowShardRoutesTest.temporaryFailureOfAWatchIsAnEvent`.
