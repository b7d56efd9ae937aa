# Reused runs

Builds on [carried grants](carried-grants.md).

## Problem
With carried grants the contended owner ran each event once, and that run was most of its loop. In a profile of `last_seats` on 40 nodes, the application's code took 30% of that loop,
caching the sender's state for it 7%, and checking the coverage 3.5%.

A simulation showed what makes the tail. It ran the real code on 40 nodes, and charged a loop 40 µs for a run, 13 µs for a message between shards and 10 µs for a socket write, all times 1.3.
Nearly every request above 18 ms belonged to a burst of 200 that compete for one freed seat. Those bursts are a tenth of all requests, so p99 is the time in which an owner rejects 199 events.

## Options
The figures are simulated, at 20,000 requests/s with a tenth of the catalog, over 3 s. A reused run is charged 12 µs.

| | runs on the hot loop | its load | p99 |
| --- | --- | --- | --- |
| Run every event at the owner | 18,578 | 61% | 36 ms |
| The same, with a window of 512 handed-down events instead of 128 | 18,573 | 61% | 38 ms |
| Send the sender's run. After a rejection, the owner tells the sender its counters, so that the next runs reject too | 11,264 | 53% | 36 ms |
| The same, and hand down a rejection at once if it was stale in a counter | 2,800 more hand-downs elsewhere | 53% | 35 ms |
| **Send a run for each side of the limit.** Chosen | 2,933 | 42% | 25 ms |
| The same, with a window of 512 | | | 25 ms |

**A wrong guess:** that a sender can know whether the limit is reached. Seats are free for a few milliseconds after each drop, so a view of "full" suits the bursts, a view of "free" suits the drops and swaps, and 42% of the runs were valid.
A run's guard says exactly where the code would branch differently, though. So the sender puts the value just beyond that bound in its cache, runs again, and restores the cache. Then 94% were valid, and the message with the counters was deleted.

**Not built:** a separate path that validates a rejection without an event. It would save another half of a rejection's cost at the owner, but it would need its own argument of safety.
A reused run needs none: it is only a plan, and every guard is validated as before. The one claim that changes is that on the application's version, which moves to the new coordinator's shard.

Two changes let a burst on a quiet shard carry grants at all. An answer to a prepare now counts as a sign of life, like one to a hand-down, and a grant tells the node its leader's term.

**That argument missed one thing,** which a review found. A final field has no guard but its context's incarnation, and both runs had one time and seed.
So a context that each run creates with other final fields had one incarnation. A node could cache it from a decision that is lost with its term, and a resent hand-down could then commit the other run.
The second run now has the next seed, as a plan after a staged one has.

## What it costs
A sender runs a handed-down event twice, and the message grows by about a kilobyte. The owner no longer runs it, so the cluster's total is about equal.
An exact counter, such as an invoice number, gains nothing, and its runs are not sent. Nor are those that read the time or send a follow-up.

| | before | after |
| --- | --- | --- |
| constants | 0 | 2: the size of a run, and the distance of a bound that no event reaches |

## Tests
`HandedRunTest` has a script for each rule. 1,200 fresh seeds of `registration`, `orders`, `lists` and `graph` passed under faults, and reused 3,400 runs.

## Handing down before any wait
On 40 real nodes, reuse took the hot loop from 94% to 79%, and did nothing for the latency: p50/p99 were 16/84 ms before and 23/107 ms after, in single runs. So the second guess was wrong too.
That machine has more busy loops than cores, each hop costs 2 to 3 ms, and the tail is the number of hops. A burst on a counter that no node had marked took up to 16:
a prepare, its wait, the withdrawal of the stage, the carried grant, the hand-down, the holder's decision and the confirmation.

A sender can tell from its own plan that escrow will not help: it adds to a counter that three more such additions would take past its bound. It now hands that event down at once.
Few events then hold such a counter across a round trip, so few wait for it.

| simulated p50/p99, with a minimum tick of | 1.5 ms | 4 ms | waits at 1.5 ms |
| --- | --- | --- | --- |
| handed down after a wait, or by a mark | 13/34 ms | 30/69 ms | 12,771 |
| also near a limit | 13/26 ms | 29/56 ms | 7,084 |

Counting only the last unit as near gave 58 ms. The cost is a second replication round for the last three units of a limit, even without a race.
A hand-down corrects no cache, so the sender applies the addition to its copy. Otherwise a counter that has left its limit would be handed down for ever.
