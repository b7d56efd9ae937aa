# No step of prepare, commit and apply is a ninth of an event

The aim was to halve everything after the plan, the participant first. **It was missed:** the steps that were kept give about 2% of an `opening` event and 4% of its hot leader.
This entry has the ceiling of each step, and the attempts that failed.

## Problem
On 32 quiet cores, 3 nodes of 10 loops saturated at 118,000 requests/s and 148 + 35 µs, with the hot loop 97% busy. Prepares were 30% of that loop, and applying effects 23.5%.
A prepare for the hot department has about 360 bytes, with 12 claims on 4 contexts.

On the busy development machine a dependent cache miss took 185 to 200 ns in any array from 8 to 128 MiB, and an independent one 9 to 19 ns. Half of the participant's samples were at first accesses to objects and rows.
That suggested overlapping the misses, which was the wrong guess.

## How it was measured
As for [claim summaries](claim-summaries.md): builds take turns in one JVM, with an ideal network and a log that commits after 6 simulated ms. There are now 32 leaders, and a follower for each, whose time counts twice.
The trace is `opening` with 100,000 students at a simulated 100,000/s, 250,000 to 600,000 events after 200,000. The figure is the median ratio of the thread's CPU time, with default JIT options, on virtual EPYC cores under a load average of 30 to 60.
There are **no sockets, syncs or snapshots**, and no history is checked. An event costs 52 to 87 µs there, depending on the neighbours: a tenth on the hot leader, and a sixth on followers.

Each figure is one run. Two copies of one build agreed to 1%, and a follower whose code had not changed differed by up to 2%. Treat less than 2% as unproven.

## Ceilings
Each row is an unsafe build that omits one step. The rows overlap.

| omitted | all | hot leader | a follower |
| --- | --- | --- | --- |
| the access table, and so all waits and the check of headers | -10.8% | -21.6% | |
| only its index of units, and so all waits | -5.4% | -10.9% | |
| only its requests for contexts that are just read | -1.7% | -1.9% | |
| only the gates' list of writers | -1.1% | -1.7% | |
| the commit history, with its summaries: 24% of the log's bytes | -4.2% | -4.3% | -7.1% |
| storing grants, decisions and the history in record logs | -4.1% | -2.8% | -15.9% |
| the demand in a grant's record: 18% of the bytes | -2.3% | -3.1% | -2.9% |
| a participant's validation | -1.8% | -7.3% | |
| the undo | -1.4% | -2.9% | |
| the staged plan: 29% of the bytes. The own units are then validated cold | -0.3% | -0.6% | -5.1% |

By the sum of those rows, without locks, validation, grants and undo the hot leader would still have about two thirds of its cost. The rest is rows, writes, messages and its own events.

## Kept

| step | all | hot leader | lines, with tests |
| --- | --- | --- | --- |
| 1. A request keeps its held units, so a release neither parses nor searches. Released units leave the index in bulk, and hash tables shrink after a large event | +1.4% | -1.5% | +189, -48 |
| 2. A search for a field starts in a row's first entries, a value of equal length is overwritten directly, and an entry's callbacks are loaded together | -3.0% | -2.2% | +44, -7 |
| both | -1.6% | -3.7% | |
| both, in `bank` | -0.9% | +0.7% | |
| both, in `tpcc` | -1.0% | -0.3% | |

Step 1 alone is within the noise. The profile had promised 4% of the hot leader, but most of those misses moved to the next code that reads the same objects.

Profiles of other workloads had two items that were not flat:

| step | before | after | lines |
| --- | --- | --- | --- |
| 3. [The times of written units](event-time.md) are in two generations of a flat table, not in a linked map of boxed numbers. A ceiling for each bucket spares most demands any look-up | 7% of `tpcc`, by profile | `tpcc` costs 3.3% less, and its hot leader 4.4%, with equal counts of stale plans | +221, -16 |
| 4. A range of a cached row is replaced in one step, not unit by unit | a summary of 20 units: 2.5 to 3.0 µs if new, and 4.3 to 5.0 to refresh | 0.9 µs for either | +262, -135 |

Step 3 was timed with generations of 32,768 entries. They now have 24,576, which fill 512 KiB, so a leader remembers 24,576 to 49,152 units and no longer exactly 32,768.
A table with fixed sets would be simpler, but evicts some entries young, and each eviction raises a floor.

Step 4 was timed alone, three times alternately. It was a fifth of the contended owner's loop in `last_seats`, but by then owners had begun to [reuse their senders' runs](reused-runs.md) and rarely cached their state, so that workload gained nothing.
Fetches, cache warming and large reads still take this path. None of them was timed.

## What failed

| attempt | result |
| --- | --- |
| Collecting up to 24 messages, and loading their grants, attempts, requests, rows and tree leaves breadth first before handling any. It took 490 lines in 30 files | 3.7% slower, and the hot leader 5.2% |
| Handling an iteration's messages by type, for the instruction cache | -0.7%, and the hot leader +1.1% |
| A row's prefetch as 16 loads, or 8, without a loop to mispredict | followers 6% slower |
| Writing variable-width integers as one word, and prefetching a record log's next KiB | +0.4%; followers 3.7% slower |
| Followers that apply 190 KB at a time and not 12 | followers -9% and -11%, with a slightly different placement. Real ones already apply 32 KiB, and the pause would be 1 ms |
| The parallel collector, whose write barrier has no fence | about -2.5%, in separate processes |

**Why the batch failed.** The handlers did become 30% cheaper, and the loading cost as much. A row's ten lines already overlap, so batching rows gains nothing.
By estimate, the traversal visited 100 objects for an event to save 20 misses: the others were adjacent, or warm.
After the loading, a prepare still took 72% of its time. So most of the cost is not those misses, but eight passes through the claims.

Argued, and not built:
- **Logging a prepare as received.** It saves part of a ceiling of 3%, and doubles a record that is then copied about 16 times.
- **A flat table of counts in front of the access table.** It must hash every claim, where a sole holder's are not even parsed today. Contexts that are never free need both tables at once. Estimate: 2.5%.
- **One escrow budget for a context,** and a mask of whole keys, so that counters far from their bounds need no index. Estimate: half of that index's ceiling, for a second escrow rule.

## Windows and snapshots
On 32 quiet virtual cores, 3 nodes of 10 loops, loopback, steal at most 0.1 cores; single runs, unchecked:

| question | default | changed |
| --- | --- | --- |
| Do the window of 128 and the bound on prepares limit saturation? Even traffic, with 3,000 and 8,000 in flight | 153,000 and 170,000/s | both four times as large: 147,000 and 163,000/s |
| Do snapshots cause slow seconds? `opening` at 80,000/s for 26 s, as p99 and worst second | 22.5 and 27 ms, with 339 snapshots | a log of 320 MiB, so none: 19.4 and 22 ms |

So neither limit binds on 60 shards. By calculation a shard's window allows 128 events for each latency, 6,400/s at 20 ms, which is about one loop's capacity in `opening`. So it binds on few shards if commits are slower or events cheaper. That was not measured.

No slow second occurred, and the CPU was equal without snapshots (257 and 261 µs). So the slow seconds of earlier runs remain unexplained. Most of those runs had steal, or a rate nearer to saturation.

## What halving would take
Tuning this representation is exhausted. A row would have to hold its lock and escrow words beside fixed field slots, and a plan would have to name slots and not keys, so that one pass locks, validates and logs it.
[A prototype](roofline.md) of that design ran the uncontended path on three replicas in 10 to 25 µs, without recovery, queues or class evolution. It changes the store, the log's format and the run together.
