# Commit notices wait for a piggyback

## Problem
A notice waited at most 3 ms for another message to its node. Among 40 nodes a pair exchanges one about every 35 ms, so most notices were a write of their own:
0.8 for each event under `ownership`, and 2.7 under `scatter`.

## Options
1. **Always wait up to 80 ms.** Whoever needs the grant waits as long.
2. **Wait until a request queues behind the grant.** The participant then sends `Awaited`, once. The coordinator appends the decision at once, and sends the notice
   when it is durable. `Inquire` was not reused, because it is answered with an abort when the attempt is unknown.
3. **As 2, but only for additions and entries.** Chosen. Some effects have readers that never queue: a follow-up starts when it is applied, and a run that sees half of a
   creation or deletion repeats itself. An assigned field would make events 20 ms apart conflict, and be handed down. These keep the 3 ms. That was argued, not measured.

## Result
40 simulated nodes, `opening` at 20,000 requests/s, one run in which the rule changed after 5 s. A write is one flush to one peer, replication and clients included.
The simulator has no pacing, so its totals are higher than a paced node's.

| | writes per event | events that waited or were stale, per second |
| --- | --- | --- |
| `ownership`, 3 ms | 11.9 | 1 to 10 |
| `ownership`, piggyback | 11.3 | 4 to 8 |
| `scatter`, 3 ms | 26.1 | 2 to 12 |
| `scatter`, piggyback | 23.4 | 5 to 10 |

The guess was that holding access several times longer would multiply the waits, and spoil the p99. It did not: these grants are escrow, and entries of one student.
Under `ownership`, about 0.2 of the 0.8 writes remain, as flushes at the 80 ms deadline. CPU time was not measured.
