# Overload was still metastable

## Problem
40 nodes sustained 50,000 requests/s, but answered only 41,700/s of 60,000/s, with 2.0 million duplicate copies of
requests and 426 elections. The windows allowed 4,096 prepares at the hot leader, about a quarter of a second of its
work, so it missed heartbeats. Queues accepted for 3 s, six times the client's resend timeout, and a request with two
copies needs a log write even to be refused.

## Method
The machine was shared, with a load average of 30 to 120, so its timings meant little. The simulator now charges a
fixed CPU time for each received message, and flushes an iteration's output only after that time. That reproduced the
collapse, elections included. **The figures in this part are simulated**, from single runs.

## Changes
1. A prepare window holds what its shard answered in 50 ms.
2. An overloaded queue accepts 50 ms of work, and drops what has waited 400 ms, before the client resends it.
3. A client sends an overloaded shard at most twice what it executes.
4. An event leaves its window after four times the mean duration instead of 200 ms. When all events are slow,
   replacing them only added more.

They were measured together: 10 nodes, 40 µs a message, half of the events on one counter, a capacity of about
20,000/s, and 33,000/s offered for 5 s with retries after 5 ms.

| | before | after |
| --- | --- | --- |
| commits/s in the last 2 s of overload | 2,000 to 6,200 | 19,600 to 20,000 |
| p99 then | 4.8 to 6.4 s | 0.4 s |
| p99 after the load fell to 8,000/s | over 5 s until the run ended | 15 ms after 0.5 s |
| duplicate copies, elections | 367,692, 18 | 4,726, 0 |
| refusals that did not say "overloaded" | 66,791 | 0 |

## What went wrong on the way
- **The minimum window deferred bursts.** With 12 prepares, the hot shard of `dependent-footprint` deferred 11,034 of
  60,000 events, since all readers of one value prepare at one shard. Four times that while answers are fast deferred
  894 of 40,000.
- **A full window hid lost messages.** Bulk resends need the answer to a later prepare, which a full window never
  sent. It now admits one prepare every 100 ms.
- **Refusing after 1 s without progress would also refuse a JIT warm-up.** It now takes a wait of 400 ms as well.
- **The first test retried with new keys,** which sent ever more requests directly to the hot node, and it lost two
  elections. The simulator charges as much for a refusal as for an event, so this may not happen on real nodes.

## The first real overload run committed 88 events a second
`bin/tenure chaos --faults overload` assigns 3 of 2,400 cells in each event. With all of the above, six real nodes that were offered
20,000/s committed 88/s. The simulated tests had used escrow, where nothing waits. Here every stalled event left its window and was
replaced, until almost every cell was held by a waiting event.

Simulated on 6 nodes, which sustain at least 14,000/s, with 25,000/s offered:

| option | commits/s under overload |
| --- | --- |
| unchanged | 110 to 1,000 |
| no colocation for a backlog | 200 to 2,200 |
| refuse stalled events | 3,000 to 4,300 |
| the same, and windows down to 16 | 9,700 to 11,500 |
| keep stalled events in the window | 3,000 to 4,300 |
| the same, and windows down to 16 | 12,900 to 14,500 |
| that only while 12 different contexts stall the window (chosen) | 14,300 to 15,300; 13,000 to 14,700 of 42,000/s |

The condition keeps one blocked unit from stopping its shard. Colocation had also moved 3,238 lukewarm cells toward shard 0. It now
needs four old waits for the same context, and moved none.

The real run then committed 5,064/s on shared cores, and every refusal said "overloaded". The last slow request ended 2.6 s after the load.

## What remains
Requests that arrive in the first second of an overload can wait 1.3 to 2.3 s. [Congested windows](congested-windows.md) continues from here.
