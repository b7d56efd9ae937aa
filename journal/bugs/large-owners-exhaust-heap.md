# Large contexts that share a member exhausted the heap of several nodes

**Found by** an independent tester, with no fault. 700 orders of 200 KB held one product. Nodes exited in three of six runs, once again after a restart with no client, and the outbox never drained in the others.

**Cause.** There were two.

- Each new owner sends a follow-up that refreshes the member's dominators. It needs only the owners' edges, but fetched their summaries with all fields. Beyond a quarter of the heap it was refused, and retried for ever.
- Hundreds of those follow-ups each asked for 8 MiB. Answers to other nodes were bounded. Those that a loop sent to itself were not.

**Fix.** A refresh fetches summaries without the fields over 1 KiB. A loop's commit messages to itself have the limit of any other peer, and a leader builds no answer that the network would drop.

**Wrong guesses.** The first version changed nothing, because the prefetcher of bulk events fetched the fields again. That same prefetch made a second change needless, which refilled the omitted fields for later events.
Another tester then showed that the fix missed the refresh inside an event, which was always refused if its members had 700 large owners together. It now omits their fields too.

**Cost.** An event that reads an omitted field has one more miss. A refresh still fetches the fields of up to 64 descendants at a time, to find their members.

**Tests.** `LargeOwnersTest`, and `TcpNetworkTest.dropsLocalCommitMessagesBeyondTheBacklogLimit`, which fails if local commit messages have no limit.
