# The regression scripts on 7a4e75a7

The regression scripts are kept outside the repository. Each starts real node processes, and most reproduce a bug that an earlier release had.
None had been rerun since format 7. They were to run on an idle machine, and **did not**: they had 40 minutes on 8 of 32 cores, which other tests shared,
at load averages of 40 to 190. Up to six ran at a time, those on lost data and wrong answers first, each in its own network and PID namespaces.

No script showed lost data, a wrong answer or another product bug. The run says little about availability, since most of those scripts in `faults` did not run.

## Counts

*Passed* is the first complete run of the unchanged script. The next table has each of the *others*.

| directory | scripts | passed | others | not run |
| --- | --- | --- | --- | --- |
| `assumptions` | 3 | 3 | 0 | 0 |
| `clients` | 6 | 6 | 0 | 0 |
| `cluster` | 57 | 53 | 4 | 0 |
| `commit` | 10 | 9 | 1 | 0 |
| `durability` | 5 | 0 | 0 | 5 |
| `faults` | 29 | 7 | 5 | 17 |
| `history` | 5 | 2 | 1 | 2 |
| `libraries` | 8 | 8 | 0 | 0 |
| `operator` | 10 | 9 | 0 | 1 |
| `programs` | 18 | 18 | 0 | 0 |
| `recovery` | 1 | 1 | 0 | 0 |
| `replication` | 6 | 4 | 1 | 1 |
| `reports` | 3 | 2 | 0 | 1 |
| `reports-70-79` | 3 | 1 | 0 | 2 |
| all | 164 | 123 | 12 | 29 |

`plain-java/compare` has no verdict. Of its 79 programs, 38 give plain Java's results, 22 are refused at load, and 16 differ with an exception.
Three differ silently, as [the class rules](../docs/class-rules.md) say: the inherited `hashCode` and `toString`, the order of a collector's map, and `assert`.

## Scripts that did not pass at first

A *variant* is a separate copy with a changed input or check. Its result explains a failure, and does not make the original pass.

| script | class | evidence |
| --- | --- | --- |
| `cluster/48-timers-of-a-deleted-context` | passes once ported | Its own class `Subscription` is ambiguous with the client's new one under two wildcard imports |
| `faults/one-flipped-bit-splits-grown-cluster` | passes once ported | Its set-up waits for a status without problems, and `status` now reports a first node without the others in `--seeds` |
| `cluster/56-large-numbers-in-javascript` | documented behaviour | 97 of 100 ids are rounded, as [HTTP](../docs/http.md) warns. A variant with `?longs=string` passes |
| `faults/stays-consistent-without-service` | documented behaviour | Its checker takes a key's first refusal as final; see below. With the [documented rule](../docs/client.md), a second run's history of 30,851 commits is valid |
| `history/check-history-under-faults` | documented behaviour, and timing | The same; see below |
| `faults/survives-silently-lost-and-corrupted-writes` | no result: the node detects the fault | It stops when a write of its heartbeat file is lost, so the set-up lacks a majority. A variant that affects only the logs passes all four cases |
| `commit/follow-ups-to-one-context-starve-its-clients` | timing | It passes alone, with 15,000 of 15,000 entries. Beside other scripts it failed twice, and so did its control. There, follow-ups added 3,061 entries and the control's client 8,705 |
| `faults/survives-damaged-tail-beside-lagging-replica` | timing | It exceeded the harness's 175 s. With `SCENARIO_TIMEOUT_SECONDS=500` it passes in 228 s |
| `faults/survives-damage-to-any-file-of-one-node` | timing; incomplete | It exceeded 175 s, and then 500 s. The 14 cases that ran were repaired |
| `replication/metadata-recovery-deletes-healthy-shard` | timing; incomplete | Its nine nodes twice timed out in the set-up. A third run had all 50 rows after `recover`, and was stopped before the final drain was checked |
| `cluster/32-concurrent-large-reads` | timing | One of 6,410 background writes was refused as `overloaded`, amid 53 elections. It passes beside one other script |
| `cluster/54a-decimal-with-large-exponent` | probably timing; not repeated alone | The nodes must use under 0.5 cores after 20 s, and used 2.1 and 1.4; without the trigger, 1.6. Thread dumps show the compilers and the warm-up, and no `BigDecimal` frame. A minute later it was still 0.6 |

## A refused key that later commits

Since format 5, a refused idempotency key runs when it is repeated. Both old checkers count such a transaction as refused, and so report its effects
as uncommitted appends, wrong balances, exceeded limits and a dependency cycle. That looks like lost data. The first two histories were deleted by the runner's
clean-up before they could be examined, so both scripts ran again, with a variant of the checker: a refusal that precedes the key's commit or rejection is ignored.

For `history` (4 nodes, 120 scripts/s, 60 s of faults) that was not enough. Its driver repeats a refused release as a new transaction, so 18 reservations were released
a second time, and the second release rightly found nothing. With that accepted too, and a driver that repeats a key of unknown outcome until it is decided, no safety violation remains.

- The history is weak: 2,227 of 18,375 transactions committed, and `--plant` found no read long enough to corrupt, so the variant's sensitivity is unchecked.
- Timing violations remain, and were not repeated alone: 7 HTTP answers after 10 s (at most 12.2 s), 6 HTTP timeouts, 4 `unknown` without a fault, and an exit 3.7 s after SIGTERM.
  The printed examples of the first three kinds are from the first seconds of load. The README lists `unknown` on starved nodes as a known issue.

## Ports that the scripts need

- `history`: the pattern for `Outcome.Refused` has three components.
- `cluster/48-timers-of-a-deleted-context`: `import campus.Subscription`. [Upgrading](../docs/upgrading.md) does not mention this name.
- `faults/one-flipped-bit-splits-grown-cluster`: restart the first node with all seeds after the growth, as [upgrading](../docs/upgrading.md) says.
- The checkers of `faults` and `history` need the rule above. Other scripts of `faults` that send load share that checker, and will fail without it.

## Not run

For lack of time:

- `durability`: all five, two of which open data of 0.1.0.
- `faults`: `bridge-partition-*`, `cut-between-*`, `cut-from-*`, `large-write-*`, `lossy-node-*`, `one-bad-file-*`, `read-error-*`, `rebuild-*`, `returning-follower-*`, `slow-disks-*`, `slow-node-*`,
  `stuck-follower-*`, `survives-failing-disk-*`, `survives-full-disks`, `survives-half-open-*`, `survives-partitions` and `survives-random-*`.
- `history`: `check-registration-under-faults` and `cut-link-*`.
- `operator/backup-and-restore-fail-on-slow-link`, `replication/bounded-queue-*`, `reports/shared-members-*`, `reports-70-79/health-*` and `reports-70-79/smaller-node-*`.
- The rigs in `applications`, `contention` and `stress`, and `PlainJavaSiblings`, which the counts leave out.
