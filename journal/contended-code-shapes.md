# Code shapes and bursts under contention

## Method
A probe application ran ordinary ways to write a hot counter, a cart, an auction and a ranking, on 6 nodes of a busy machine. Its times are no figures, but its counts are, and so are differences of ten times.

| shape | runs and stale plans for each event | p99 before | p99 after |
| --- | --- | --- | --- |
| one seller: a `long`, `Map.merge`, a record, `BigDecimal`, a number as key or value, an append | 1.0 to 2.0; at most 0.03 | 26 to 77 ms | not run again |
| carts with 3 of 24 sellers that number their invoices, first 3 s | 2.3 to 4.3; 0.3 to 1.5, then 2.0; 0.06 | 780 to 1,700 ms | 27 to 36 ms |
| 2 of 6 sellers that have just become hot, at 1,000/s | 2.6 to 8.3; 0.3 to 0.6, then 2.1; 0.05 | 440 to 1,440 ms | 31 to 63 ms |
| a bid that refunds the previous bidder, found by `Ref` | 5 to 12; 3 to 5 | 220 ms at 290/s | 365 ms at 200/s |
| a bid that makes the lot own its bidder | 16 to 18; 9 to 10 | 735 ms at 100/s | 790 ms at 100/s |
| a ranking in a `Map<Long, Set<String>>` with 5,000 members in one set | 2.9; 1.0, and 64 KB of log | 150 ms at 270/s | 280 ms at 160/s |

"After" has gathering at the dominator and [one anchor for each event](onset-of-contention.md), which were not separated here.

## What was not fixed
- **A bid's other shard depends on the hot unit.** Each commit changes which bidder the next event must write, so the queue moves once a round trip. Its runs and fetches rose after the changes, which is unexplained.
  Running the anchor's whole queue as one attempt would help, since the bidders in the queue carry their grants. It was not built.
- **A nested collection is one value,** so each change rewrites it. A composite key in a sorted map was 38 times faster. That is the storage of values, and no fault of the protocol.

## Bursts
Neither burst workload reaches its target, and in both the protocol already does little more than it must.

**`batch_jobs`** adds 20,000 events a second to one department. In the simulation, a tenth of them were handed down, and the owner's loop was up to 93% busy with prepares and commits.
By the profiles, a reused run costs the owner about as much as a prepare and its commit, so handing them down would gain nothing. It needs a cheaper prepare, or spreading.

**`cohort_bursts`** sends 80,000 requests a second to a cluster that sustains about 60,000. Its 152,000 stale plans are the four to six simultaneous writes of each student: all but the first run twice.
By the cost of a run that is about a tenth of the CPU. A queue for each student would save it, but would turn two replication rounds into five, and an earlier prototype measured no less CPU with one.

## Under `scatter`
The quota's owner must prepare the course and the section on other shards, 2.5 for each event, which saturates its loop in the simulation. Collecting those grants at the sender would move that work away.
But the grants would then reach the anchor out of order, and one watermark for each sender would no longer suffice. It was not built.

## A contended caller
In `student_scripts`, one student sends 1,200 requests a second. With a minimum tick of 1.5 ms the simulation collapsed, although it had not with 0.25 ms. That student's requests waited for each other at a section,
which marked the section. Each was then handed there, and held the student across a round trip, where before it had held it for no time.

| simulated, 40 nodes, 20,000 requests/s, one run each | p50/p99 |
| --- | --- |
| as it was | 20/213 ms |
| without handing down near a limit | 19/357 ms |
| without gathering; also without carried grants | 10/594 ms; 9/630 ms |
| without gathering, and with no hand-down at all | 9/19 ms |
| **An event whose routing context is contended sets no mark, and is handed down only by an existing one.** Chosen | 9/30 ms; 9/22 ms in its final form |
| Such an event is never handed down | 12/46 ms, with 60 contexts gathered |

The last rule would also let one busy caller hold a department's quota across round trips.
A wait for a field that the event reads exactly still hands it down. Without that exception, pairs of exact counters were never gathered, and `stepOnManyPairsSettlesWithinASecond` failed.
