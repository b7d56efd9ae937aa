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

## Refusing early when a majority is lost

A held request used to wait 8 s for its refusal, so the majority rows of the fault table had a slowest request of 9 s, and every
request of the last 8 s arrived at once when the shard returned. The difficulty is that a pause, a failover and overload must refuse nothing.

| evidence of a lost majority | verdict |
| --- | --- |
| The shard has been silent for 1 to 2 s | Not built. An overloaded shard, or a paused client, looks the same |
| The replicas that answer have known no leader for 2 s | Built first. An election that waits for slow disks looks the same, which is why it needed 2 s |
| A replica's pre-vote is pending | Not built. Two survivors of five keep yielding to each other, so neither has one for long |
| **They have no leader, no election and no stalled disk or snapshot load, for 1.2 s** | Chosen. A pre-vote needs no disk, so with a live majority this state ends within one silence timeout |

Any other reply clears the evidence, and the time is a sum of query intervals, not a clock difference. Each refusal also needs a
confirmation from after the request started, since the majority may just have returned. That is why later refusals take 0.2 to 0.4 s and not zero.

7 nodes on 12 busy cores, loopback, 2,000 requests/s, one run; sync time was not recorded:

| fault | refused as `no majority` in the first 2 s | later | unknown |
| --- | --- | --- | --- |
| Both followers killed | within 1.9 s | median 0.33 s, at most 1.6 s | 0 |
| The leader wiped, a follower cut off | within 1.8 s | median 0.3 to 0.4 s, at most 0.5 s | 0 |

Requests sent in the half second before the loss was detected still wait, up to 8.3 s here, because ending them early would make them
unknown. When no replica answers, as after a power loss of all nodes, there is no evidence, and requests wait until one returns or for 8 s.

## Idempotency keys

Another client may have sent the same key, so this client never knows that it holds the only copy.
Only logged outcomes are final, and a request that was never sent is still unknown, not refused.

## The deadline under a storm of retries
With 40 nodes, 145,000 extra requests/s and immediate retries from a pool of 31 threads, a client reported `unknown` after 10,042 ms, although its timeout
is 9 s. Every submission took two monitors, one of which the client's loop needed too. Monitors are unfair, and on a saturated machine their holder is preempted. That cause was
inferred, not observed. The submission queue now takes no lock.
