# A relayed client had no limit on unread replies

**The open case is fixed** since, by [announced results](../client-limiter.md).

**Found by** an independent tester of the [relay for clients](endpoint-at-cut-link.md). A client that reached one of three nodes, at 50 Mbit/s, submitted 1,000 reads of 300 KB.
Its small writes ended `unknown`, and another client had up to 183 requests refused over 14 s.

**Cause.** A leader measured only its link to the relay, which drains at once, so one client filled the relay's memory for replies. Relayed replies were not fragmented, so probes waited behind all of them.

**Fix.** From a backlog of 8 MiB, the relay answers each reply with a congestion report, and the leader refuses that client's large results for 250 ms.
From 16 MiB, the relay drops replies over 4 KiB. Relayed replies are fragmented like direct ones.

**Cost.** A new frame type, which only a client that uses a relay receives. A dropped reply needs a resend.

**Two omissions,** found by reading. The limits did not shrink with a heap below 256 MiB, so at 128 MiB one client could take all of a relay's memory for events. They now follow a direct client's limit.
And a client did not notice that a large reply was arriving through its relay, so it resent the request. An independent tester saw 2 or 3 of 8 to 10 reads of 3 MB refused for that, at 6 to 10 Mbit/s.
Checking only the current relay left a read `unknown`, so the client checks every relay that it has used for the node. `RelayBacklogTest` has both omissions.

**Resent reads.** The tester's case passed once. In another run two of five reads ended `unknown`, probably because a resend before the first fragment doubles the reply.
A resent request now asks for its outcome after 6 s even while a reply is arriving. In two further runs nothing was `unknown`, but three of four reads were refused.
In the simulator, a new client's first read of 3 MB at 6 Mbit/s was also refused without a relay.
An independent tester found that asking after 6 s also gets a direct client's reads refused at 3.5 Mbit/s: 6 of 10, against none before. The change stays, since an `unknown` is worse than a refusal.
Writes with such results ended `unknown` on those links before and after it.

The client ignored the first copy's unlogged result while another copy was live, and then reported a later copy's logged refusal. That refusal stops every copy from writing, so the result is valid too.
The client now keeps such results, up to 8 MiB in all. While a large reply is arriving and an earlier copy is unanswered, it defers the refusal, at most until its timeout of 8 s.
`SlowRelayedReadTest.relayedReadsCommit` and `ClientProtocolTest` cover that. In one rerun of each case, all 4 direct reads, and all 5 relayed reads and 6 writes, committed.

**Still open.** A call whose result does not arrive within 8 s is `unknown`: `SlowRelayedReadTest.writeWhoseResultOutlastsTheTimeoutHasAnOutcome`.
A fix needs a reply that has the outcome without its result, and was not attempted.

**Tests.** `RelayBacklogTest` and `LargeReplyTest.shorterRelayedReplyOvertakesLargeOne`. In a rerun of the tester's case, all 2,675 small writes committed, the slowest in 1.8 s, and the other client had no refusal.

**Without the fix.** `RelayBacklogTest` fails if the leader ignores congestion reports, the relay drops nothing or has a fixed limit, or the client checks only its last relay.
It passed when `Node` supplied a fixed limit, so `nodeDerivesTheLimitFromItsHeap` was added, which then fails.
`ClientProtocolTest.resentRequestAsksForItsOutcomeWhileALargeReplyIsArriving` fails if an overdue request does not ask for its outcome.
