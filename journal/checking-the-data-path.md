# Checking the rewritten data path

## Problem
Between e98376e and 7678153, plans became bytes, buffers were reused, nodes got several loops, and log syncs moved to AIO. The existing tests were written
for other risks. This check, by someone who wrote none of that code, read the diffs and repeated the fault runs with several loops.

## Found
| how | defect | fix |
| --- | --- | --- |
| `check-promises` at 0ffb30c, on a machine with a load average of 75 | 10 violations of `DOCUMENTED_ANSWER`. With no faulty node, a deployment's switch waited until its deadline, and most events waited 6 s behind it. HTTP look-ups had found their outcomes, but answered 502 because they could not confirm the version | c79c5a2 returns the outcome with a `decoding_error`. `unknown` would have hidden a known outcome, and decoding with an unconfirmed version could omit members |
| 1 of 100,000 seeds at a7293f0 (`registration`, 6284) | A node refused to start. One loop had lost both map files, and no stored membership named it, only its sibling | e283cbe1. Loop 0's directory identifies the node. Loop 0 itself still refuses in that state, since nothing then proves whose directory it is |
| Reading | The simulator never reused a packet's buffer, although entries and claims are decoded in place. It could not have shown a retained slice | 9f7f50c overwrites the buffer after the handler. No handler retained one |

The stalled switch was not fixed. On idle 8-core machines, six runs had no violation: 6644881 with two loops and with one, and e98376e, with two seeds each.
So starvation is the likely trigger. But the new code refused more there: 17,000 to 26,000 answers against 17,000 to 18,000, and outside faults its p99
was 0.3 to 1.1 s against 0.1 to 0.2 s. Each run had another machine, and the cause was not isolated.

## Suspected, and not found
A scratch build overwrote every recycled Raft buffer, and threw if a lock record was recycled twice or an attempt's table entry was added or removed twice. 1,600 seeds passed.
Reading found no flaw in the optimistic reads of workers, in the reuse of a run's memory, or in majorities and disk recovery with two voters in one process.
The simulator has no data races, so for workers that is an argument and not a test.

With three loops in each node, `cluster grow` and `backup` under load, `recover` after two of five nodes were killed, `restore` onto nodes of two loops,
and raising `--loops` all left the export unchanged or passed the checker.

## Power loss
Five machines of 4 cores with two loops each, at 5,000 requests/s. Every history passed, with every unknown outcome resolved. As
[before](separate-machines.md#after-direct-io-one-pacing-rule-and-the-warm-up), completed direct writes survive this power loss, so it does not prove that an AIO write is synced.

| commit | one machine: refused; slowest request, s | another | recovery of three, all, and all again, s |
| --- | --- | --- | --- |
| 6644881 | 0; 0.5 | 0; 0.5 | 14.1, 12.6, 13.6 |
| a7293f0, while 15 other machines were saturated | 0; 0.6 | 687; 2.5 | 12.8, 15.9, 14.4 |
| 7678153 | 0; 0.5 | 0; 2.9 | 10.9, 25.2, 13.8 |

The 687 refusals were `overloaded`, and came 9 s after the loss, before the restarted node listened. They were not explained.

## A slower start
Recovery had taken 9.5 to 12.5 s, at half the rate. These are the seconds from the launch to a node's first log line, in six alternating runs on two 4-core machines:

| e98376e | 6644881, two loops | one loop | two loops without `AOTCompileEagerly` | two loops with `-Dtenure.touchHeap=false` |
| --- | --- | --- | --- | --- |
| 2.3 to 5.2 | 5.2 to 7.3 | 3.9 to 6.3 | 5.0 to 6.7 | 2.1 to 2.9 |

Touching the heap costs 3 to 4 s on these machines, and a further loop adds 256 MiB to it. Touching it beside recovery was rejected without a run: it fills the free heap, so a node
whose heap cannot grow could run out of memory.
