# Benchmark design

All figures here are from single runs of 4 s on a 32-core machine with a load average of 20 to 50. They
show that the benchmarks work and where to look, and are not performance results.

## The harness

Versions must be timed alternately, so the harness drives a cluster only through `bin/tenure` and
`bin/registration` of a checkout that `--home` names. Linking against the server's launcher would have been
shorter, but could measure only its own version.

A registration trace is valid only from its catalog's initial state, and a fresh cluster for each of ten
cases repeats the start, the import and the JIT warm-up ten times. Instead, one generator produces all the
traces in order, and their histories are shifted in time, concatenated and checked once. The cost is that a
violation is not attributed to a case, and that later cases see more enrollments.

## A fair PostgreSQL peer

The plain variant holds the hot quota's row lock through a replicated commit. On the opening workload at a
quarter of its size, with 8 cores, 16 connections, PostgreSQL 18.6 and 4,945 requests/s offered:

| Variant | Answered per second | p99 |
| --- | --- | --- |
| `plain` | 2,046 | 5,009 ms, the queue's timeout |
| `tuned` | 4,941 | 10 ms |

Two choices go beyond the usual tuning:

- A quota split over 16 rows normally rejects wrongly near its limit, which fails the history check. Here an
  empty stripe borrows from the others. That is exact, but slower where quotas bind: `binding-limits` at 500/s
  had p99 91 ms with stripes and 12 ms without. The likely cause is deadlocks between borrowers, which take
  100 ms to detect; that was not confirmed.
- After an asynchronous commit, each connection could flush for itself, at two transactions per request. Two
  shared flushers release all waiting replies with one synchronous commit instead. Only this form was built.

## Mistakes in the generators

An open-loop trace cannot see answers, so it has to tolerate requests that overtake each other.

- Swaps first drew from all requested enrollments, including those sent a millisecond earlier. A swap that
  overtook its enroll was rejected, and so was every later swap of that seat: 2,871 of about 5,800
  `cross-department` requests were `NOT_ENROLLED`, which made the case cheap. With enrollments ineligible for
  their first second, 1 of about 3,900 was.
- In a tight department, a drop that overtakes its enroll leaves the seat taken for good. With random drops
  and a backlog, `binding-limits` committed 2,323 of 30,000 requests, so seats had nearly stopped turning over.
  Scarce seats are now dropped oldest first, and the turnover quota grows with the rate.

Read a hostile result together with its rejection counts.

## What the first runs found

On 4 nodes at scale 0.03, no case gave a wrong result. These collapsed:

| Case | Offered | Result | Counters |
| --- | --- | --- | --- |
| `two-hot-units` | 1,000/s, 300/s on the hot pair | Hot requests were refused at their deadline, after 8 s | 1,939 hand-downs, 1,857 take-backs, 26,628 inquiries |
| `tpcc`, scatter, 8 warehouses of 300 items | 5,000/s | 263/s answered | 443,131 inquiries, 55,500 orphaned grants, 26,689 yields |
| `binding-limits` on one department, with random drops | 5,000/s | p99 1.7 s, 2,249 refused | 11,215 losses of own units, 10,583 ordered waits |

With oldest-first drops, two tight departments and 4,000/s, `binding-limits` had p99 14 ms. These three
changes were not measured separately.

Changing one entry had p50 1.4 ms and p99 5.1 ms at 3,000/s, in a map of 100 and of 1,000,000 alike.
