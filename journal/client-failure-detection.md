# When the client sends, resends and gives up

## Problem

A refusal promises that the request never takes effect. Once a copy has left for a node that does
not answer, the client cannot promise that, and must say `unknown`. That is allowed only for
requests sent within a second of losing a majority. Yet a paused leader must cost no refusal at all.

## Options

1. **Always send, and time out.** Every request during an outage ends as unknown.
2. **Hold requests once a probe has gone unanswered for some time.** This fails for an idle client:
   its first request after a long pause goes to a leader that died minutes ago.
3. **Probe every shard in the background.** An idle client's traffic then grows with the cluster.
4. **Send only to a leader that was heard from in the last 500 ms; otherwise hold and probe.**

Only 4 was built; the others were rejected by argument. A busy shard's replies keep contact fresh at
no cost, an idle client sends nothing, and a held request can be refused truthfully. The outcome
epoch in a request id must be under 60 s old, and the same rule ensures that with no refresh timer.
It costs one more round trip for a shard that is used less than twice a second.

One 20 ms tick checks the heads of each shard's queues, which are in timeout order. There is no timer
for each request.

## What the first overloaded run showed

The first full-size replay shared its 32 cores with other work (load average 65 to 80), and answered
9,700 of 20,000 requests/s. All 73,705 unknown outcomes were resolved, and the checker found no wrong
answer. Two faults in the client came out of it.

**1,238 requests ended after the promised 10 s**, up to about 11 s. The timeouts began when the client's
loop dequeued the request. I had assumed that a second of slack covered that queue, but refusals due
at 8 s came after 10. Now they begin in the caller's thread. Submissions also reach the loop in
batches, so that the tick does not wait behind one task for each.

**68,068 of the 71,172 measured unknown outcomes resolved to refusals.** Reading the resend rule gave one
cause. The backoff was capped at 2 s, so with answers slower than that another copy was always live,
and each unlogged refusal had to be ignored. The backoff now keeps doubling, and an answer to an
earlier copy restarts it. `slowRefusalsOfEveryCopyEndAsARefusal` pins the case. How much of that run's
total it explains was not measured. It is not the only cause: a cluster starved of CPU still produced
unknown outcomes afterwards, as it must when answers take longer than the deadline.

## Idempotency keys

Another client may have sent the same key, so this client never knows that it holds the only copy.
Only logged outcomes are final, and a request that was never sent is still unknown, not refused.
